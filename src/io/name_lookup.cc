#include "io/name_lookup.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <cerrno>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "io/system_error.h"
#include "io/thread.h"

namespace walbd {
namespace {

// The thread owns `lookup` until it exits.
Status StartLookupThread(const std::string& host,
                         const std::shared_ptr<PendingNameLookup>& lookup) {
  lookup->completion_event = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  if (!lookup->completion_event.IsValid()) {
    return MakeSystemError(errno, "cannot create an eventfd");
  }
  std::promise<Result<std::vector<Endpoint>>> promise;
  lookup->endpoints = promise.get_future();
  Result<std::thread> thread =
      StartThread("name-lookup", [host, lookup, promise = std::move(promise)]() mutable {
        promise.set_value(ResolveAddress({.host = host}, NameLookup::kAllowed));
        ::eventfd_write(lookup->completion_event.Get(), 1);
      });
  if (!thread) return std::unexpected(std::move(thread.error()));
  thread->detach();
  return {};
}

}  // namespace

Result<PendingNameLookup> StartNameLookup(const std::string& host) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<PendingNameLookup>> lookups;
  const std::scoped_lock lock(mutex);
  std::erase_if(lookups, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<PendingNameLookup> lookup = lookups[host].lock();
  if (!lookup) {
    lookups[host] = lookup = std::make_shared<PendingNameLookup>();
    if (Status started = StartLookupThread(host, lookup); !started) {
      return std::unexpected(std::move(started.error()));
    }
  }
  // An epoll instance accepts each descriptor only once.
  FileDescriptor event(::fcntl(lookup->completion_event.Get(), F_DUPFD_CLOEXEC, 0));
  if (!event.IsValid()) return MakeSystemError(errno, "cannot duplicate an eventfd");
  return PendingNameLookup{std::move(event), lookup->endpoints};
}

}  // namespace walbd
