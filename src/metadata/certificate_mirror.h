#pragma once

#include <functional>

#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/certificate_list.h"
#include "metadata/key_value_store.h"

namespace walbd {

// Keeps a process's copy of the certificate list up to date with etcd's, through any outage.
// `store` outlives it.
class CertificateMirror {
 public:
  struct Options {
    CertificateList initial_list;
    // Whether it writes back the entries that etcd has lost. A gateway may not.
    bool restores_entries = true;
    // Runs from the event loop after the list has grown, and after each reconnection to etcd.
    std::move_only_function<void()> on_updated;
  };

  CertificateMirror(KeyValueStore& store, Options options);

  const CertificateList& GetList() const { return list_; }
  // Resumes when the list has been read from etcd once, and `on_updated` has run.
  Task<> WaitUntilRead();
  void Merge(const CertificateList& list);

 private:
  Task<> Run();
  // Returns when etcd may have lost an entry, or the watch may have missed one.
  Task<> FollowChanges(Revision revision);
  Task<> WatchChanges(Revision revision);

  KeyValueStore& store_;
  Options options_;
  CertificateList list_;
  bool has_read_ = false;
  bool is_watch_current_ = false;
  Condition state_changed_;
  Timer update_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd
