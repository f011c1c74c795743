#include "metadata/certificate_mirror.h"

#include <cstring>
#include <utility>

#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kMirrorRetryInterval = 500ms;
// A watch is silent on a connection that the network has broken. Only a request reveals that.
constexpr Duration kProbeInterval = 5s;

}  // namespace

CertificateMirror::CertificateMirror(KeyValueStore& store, Options options)
    : store_(store),
      options_(std::move(options)),
      list_(std::move(options_.initial_list)),
      state_changed_(store.GetLoop()),
      update_timer_(store.GetLoop(), [this] {
        options_.on_updated();
        has_read_ = true;
        state_changed_.NotifyAll();
      }) {
  tasks_.Spawn(Run());
}

Task<> CertificateMirror::WaitUntilRead() {
  while (!has_read_) co_await state_changed_.Wait();
}

Task<> CertificateMirror::Run() {
  for (;; co_await Sleep(store_.GetLoop(), kMirrorRetryInterval)) {
    const Result<RecordedCertificates> recorded = co_await ReadCertificates(store_);
    if (!recorded) continue;
    Merge(recorded->list);
    if (options_.restores_entries && !list_.Subtract(recorded->list).IsEmpty()) {
      store_.GetLoop().CountEvent("metadata.certificates_restored");
      const Result<RecordedCertificates> restored = co_await MergeCertificates(store_, list_);
      if (!restored) continue;
    }
    co_await FollowChanges(recorded->revision);
  }
}

Task<> CertificateMirror::FollowChanges(Revision revision) {
  is_watch_current_ = true;
  TaskGroup watch;
  watch.Spawn(WatchChanges(revision));
  while (is_watch_current_) {
    co_await state_changed_.Wait(kProbeInterval);
    if (!is_watch_current_) break;
    const Result<KeyValue> probe = co_await store_.Get(keys::kCertificatePrefix);
    if (!probe) break;
  }
}

Task<> CertificateMirror::WatchChanges(Revision revision) {
  const auto end_watch = [this] {
    is_watch_current_ = false;
    state_changed_.NotifyAll();
  };
  WatchHandler on_event = [this, end_watch](const WatchEvent& event) {
    if (!event.value) return end_watch();
    Merge(CertificateList::Parse(event.key.substr(std::strlen(keys::kCertificatePrefix))));
  };
  co_await store_.Watch(keys::kCertificatePrefix, revision, std::move(on_event));
  end_watch();
}

void CertificateMirror::Merge(const CertificateList& list) {
  list_.Merge(list);
  update_timer_.Defer();
}

}  // namespace walbd
