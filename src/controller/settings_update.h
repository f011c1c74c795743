#pragma once

// Administrative operations on a volume's settings, with the contract of controller/admin.h.

#include <functional>
#include <string>

#include "controller/admin.h"

namespace walbd {

// Changes `settings`, or refuses to. It runs again if the record changes meanwhile.
using SettingsEditor = std::function<Status(const VolumeStatus& volume, VolumeSettings& settings)>;

// Records the new settings and sends them to the replicas, which pass them to the attached gateway.
// Fails with kUnavailable if they are recorded but no quorum has confirmed them: they then take
// effect when the controller can send them.
//
// Unchanged settings get a new generation too. A restore of etcd may have undone a change that a
// gateway can still deliver, and only another layout of its generation keeps it from taking effect.
//
// `edit` sees the settings after SettleGrants (controller/grant_settlement.h).
Task<Result<VolumeLayout>> UpdateSettings(ClusterAccess cluster, std::string name,
                                          SettingsEditor edit);
// The same without a new generation for unchanged settings, for a later step of an operation.
Task<Result<VolumeLayout>> UpdateSettingsIfChanged(ClusterAccess cluster, std::string name,
                                                   SettingsEditor edit);

// The same for an edit that may also change the fields of the record outside its layout.
using RecordEditor = std::function<Status(const VolumeStatus& volume, VolumeRecord& record)>;
Task<Result<VolumeLayout>> UpdateRecord(ClusterAccess cluster, std::string name, RecordEditor edit);

// Fails with kNoSpace if an edit of `settings`, which had `previous_count` grants, has added one
// beyond the maximum.
Status CheckGrantCount(const std::string& name, const VolumeSettings& settings,
                       size_t previous_count);

// Inserts `gateway_name` into the sorted `settings.granted_gateways`, and cancels an unsettled
// detach that covers it. Returns false if it was there.
bool AddGrant(VolumeSettings& settings, const std::string& gateway_name);

}  // namespace walbd
