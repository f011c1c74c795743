#pragma once

// The parts of `status`, `volume list` and `volume info` about virtual machines.

#include <optional>
#include <string>
#include <vector>

#include "cli/status/diagnosis.h"
#include "cli/status/status_json.h"

namespace walbd {

// The gateway of the volume's VM, connected or not, or else the owner of its session.
std::optional<std::string> GetOwnerName(const VolumeStatus& volume);

// Whether a VM waits for the volume, or has it and is not connected.
bool HasAttachmentProblem(const VolumeStatus& volume);
// One short phrase for a table. Empty without a problem.
std::string DescribeAttachmentProblem(const VolumeStatus& volume);
std::vector<Problem> ListAttachmentProblems(const ClusterStatus& cluster);

// Returns the lines of `volume info`, if the volume has any VM.
std::string FormatAttachmentDetails(const VolumeStatus& volume);
// Adds "attachment", "destination", "holders" and "waiting_vms".
void AddAttachmentFields(const VolumeStatus& volume, Json& fields);

}  // namespace walbd
