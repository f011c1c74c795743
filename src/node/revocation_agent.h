#pragma once

#include <functional>
#include <set>
#include <string>

#include "base/task.h"
#include "metadata/certificate_mirror.h"
#include "node/store_witness.h"
#include "store/store.h"

namespace walbd {

// Keeps the certificate list in a store, merged both ways with etcd's, and has its revocations
// enforced. An outage of etcd only delays new entries. The references outlive it.
class RevocationAgent {
 public:
  using Enforcer = std::function<void(const std::set<std::string>& revoked_ids)>;

  // `enforce` may be null. It runs before the store's property changes.
  RevocationAgent(Store& store, KeyValueStore& metadata, StoreWitness& witness, Enforcer enforce);

  // Resumes when the revocations that etcd has are enforced.
  Task<> WaitUntilCurrent() { return mirror_.WaitUntilRead(); }
  void MergeCertificates(std::string_view list_text) {
    mirror_.Merge(CertificateList::Parse(list_text));
  }

 private:
  void OnListUpdated();
  void SaveList();

  Store& store_;
  StoreWitness& witness_;
  Enforcer enforce_;
  CertificateMirror mirror_;
};

}  // namespace walbd
