#include "io/connect.h"

#include <cerrno>
#include <utility>
#include <vector>

#include "io/address.h"
#include "io/endpoint.h"
#include "io/name_lookup.h"
#include "io/system_error.h"

namespace walbd {
namespace {

using Endpoints = Result<std::vector<Endpoint>>;

// Several attempts must start within the shortest timeout of a caller, which is 500 ms.
constexpr Duration kConnectionAttemptDelay = 100ms;

Task<Endpoints> ResolveWithoutBlocking(Poller& poller, const Address& address) {
  if (Endpoints numeric = ResolveAddress(address, NameLookup::kForbidden)) co_return numeric;
  const Result<PendingNameLookup> lookup = StartNameLookup(address.host);
  if (!lookup) co_return std::unexpected(lookup.error());
  const Status ready = co_await WaitForEvents(poller, lookup->completion_event.Get(), EPOLLIN);
  if (!ready) co_return std::unexpected(ready.error());
  Endpoints endpoints = lookup->endpoints.get();
  if (!endpoints) co_return endpoints;
  for (Endpoint& endpoint : *endpoints) endpoint.SetPort(address.port);
  co_return endpoints;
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

// `socket` keeps the first success, or else the latest error.
Task<> RunAttempt(Task<Result<FileDescriptor>> attempt, Result<FileDescriptor>& socket,
                  Condition& finished) {
  Result<FileDescriptor> result = co_await attempt;
  if (!socket) socket = std::move(result);
  finished.NotifyAll();
}

}  // namespace

Task<Status> WaitForEvents(Poller& poller, int descriptor, uint32_t events) {
  Future<uint32_t> ready;
  Poller::Registration registration(poller, ready.MakeCallback());
  if (Status status = registration.SetEvents(descriptor, events); !status) co_return status;
  co_await ready;
  co_return Status();
}

Task<Result<FileDescriptor>> ConnectSocket(EventLoop& loop, Poller& poller, std::string address) {
  const Result<Address> parsed = ParseAddress(address);
  if (!parsed) co_return std::unexpected(parsed.error());
  const Endpoints endpoints = co_await ResolveWithoutBlocking(poller, *parsed);
  if (!endpoints) co_return MakeError(ErrorCode::kUnavailable, "{}", endpoints.error().message);

  const std::string action = "cannot connect to " + address;
  Result<FileDescriptor> socket = std::unexpected(Error{});
  Condition finished(loop);
  TaskGroup attempts;
  const auto is_connecting = [&] { return !socket && attempts.GetTaskCount() > 0; };
  for (const Endpoint& endpoint : *endpoints) {
    attempts.Spawn(RunAttempt(ConnectEndpoint(poller, endpoint, action), socket, finished));
    if (is_connecting()) co_await finished.Wait(kConnectionAttemptDelay);
    if (socket) break;
  }
  while (is_connecting()) co_await finished.Wait();
  if (!socket) socket.error().code = ErrorCode::kUnavailable;
  co_return socket;
}

}  // namespace walbd
