#include "io/connect.h"

#include <sys/eventfd.h>

#include <cerrno>
#include <future>
#include <memory>
#include <thread>
#include <utility>
#include <vector>

#include "io/address.h"
#include "io/endpoint.h"
#include "io/system_error.h"
#include "io/thread.h"

namespace walbd {
namespace {

using Endpoints = Result<std::vector<Endpoint>>;

// getaddrinfo cannot be canceled, so its thread is detached and shares only `event` and the future.
Result<std::future<Endpoints>> StartNameLookup(const Address& address,
                                               const std::shared_ptr<FileDescriptor>& event) {
  if (!event->IsValid()) return MakeSystemError(errno, "cannot create an eventfd");
  std::promise<Endpoints> promise;
  std::future<Endpoints> endpoints = promise.get_future();
  Result<std::thread> thread =
      StartThread("name-lookup", [address, event, promise = std::move(promise)]() mutable {
        promise.set_value(ResolveAddress(address, NameLookup::kAllowed));
        ::eventfd_write(event->Get(), 1);
      });
  if (!thread) return std::unexpected(std::move(thread.error()));
  thread->detach();
  return endpoints;
}

Task<Endpoints> ResolveWithoutBlocking(Poller& poller, const Address& address) {
  if (Endpoints numeric = ResolveAddress(address, NameLookup::kForbidden)) co_return numeric;
  const auto event = std::make_shared<FileDescriptor>(::eventfd(0, EFD_CLOEXEC));
  Result<std::future<Endpoints>> endpoints = StartNameLookup(address, event);
  if (!endpoints) co_return std::unexpected(endpoints.error());
  const Status ready = co_await WaitForEvents(poller, event->Get(), EPOLLIN);
  if (!ready) co_return std::unexpected(ready.error());
  co_return endpoints->get();
}

Task<Result<FileDescriptor>> ConnectEndpoint(Poller& poller, const Endpoint& endpoint,
                                             const std::string& action) {
  FileDescriptor socket = endpoint.CreateSocket();
  if (!socket.IsValid()) co_return MakeSystemError(errno, action);
  int error_number = ::connect(socket.Get(), endpoint.GetAddress(), endpoint.size) == 0 ? 0 : errno;
  if (error_number == EINPROGRESS) {
    const Status ready = co_await WaitForEvents(poller, socket.Get(), EPOLLOUT);
    if (!ready) co_return std::unexpected(ready.error());
    socklen_t size = sizeof(error_number);
    ::getsockopt(socket.Get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  }
  if (error_number != 0) co_return MakeSystemError(error_number, action);
  co_return socket;
}

}  // namespace

Task<Status> WaitForEvents(Poller& poller, int descriptor, uint32_t events) {
  Future<uint32_t> ready;
  Poller::Registration registration(poller, ready.MakeCallback());
  if (Status status = registration.SetEvents(descriptor, events); !status) co_return status;
  co_await ready;
  co_return Status();
}

Task<Result<FileDescriptor>> ConnectSocket(Poller& poller, std::string address) {
  const Result<Address> parsed = ParseAddress(address);
  if (!parsed) co_return std::unexpected(parsed.error());
  const Endpoints endpoints = co_await ResolveWithoutBlocking(poller, *parsed);
  if (!endpoints) co_return MakeError(ErrorCode::kUnavailable, "{}", endpoints.error().message);

  const std::string action = "cannot connect to " + address;
  std::string last_message;
  for (const Endpoint& endpoint : *endpoints) {
    Result<FileDescriptor> socket = co_await ConnectEndpoint(poller, endpoint, action);
    if (socket) co_return socket;
    last_message = socket.error().message;
  }
  co_return MakeError(ErrorCode::kUnavailable, "{}", last_message);
}

}  // namespace walbd
