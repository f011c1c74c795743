#include "tests/sim/runtime/network.h"

#include "tests/sim/runtime/simulation.h"
#include "tests/sim/runtime/socket.h"

namespace walbd::sim {
namespace {

// Unix socket paths are private to a host.
std::string GetBindingKey(const Process& process, const std::string& address) {
  return address.starts_with("unix:") ? process.GetHost() + "/" + address : address;
}

}  // namespace

class Network::SimulatedListener final : public Listener {
 public:
  explicit SimulatedListener(std::shared_ptr<EventLoop::AcceptHandler> on_accept)
      : on_accept_(std::move(on_accept)) {}

 private:
  std::shared_ptr<EventLoop::AcceptHandler> on_accept_;
};

void Network::Partition(const std::string& first_host, const std::string& second_host) {
  PartitionOneWay(first_host, second_host);
  PartitionOneWay(second_host, first_host);
}

void Network::PartitionOneWay(const std::string& source_host, const std::string& destination_host) {
  blocked_directions_.emplace(source_host, destination_host);
}

void Network::Heal(const std::string& first_host, const std::string& second_host) {
  blocked_directions_.erase({first_host, second_host});
  blocked_directions_.erase({second_host, first_host});
  NotifyHealWaiters();
}

void Network::HealHost(const std::string& host) {
  isolated_hosts_.erase(host);
  std::erase_if(blocked_directions_, [&host](const auto& direction) {
    return direction.first == host || direction.second == host;
  });
  NotifyHealWaiters();
}

void Network::HealAll() {
  isolated_hosts_.clear();
  blocked_directions_.clear();
  NotifyHealWaiters();
}

bool Network::IsReachable(const std::string& source_host,
                          const std::string& destination_host) const {
  if (isolated_hosts_.empty() && blocked_directions_.empty()) return true;
  if (source_host == destination_host) return true;
  return !isolated_hosts_.contains(source_host) && !isolated_hosts_.contains(destination_host) &&
         !blocked_directions_.contains({source_host, destination_host});
}

void Network::ResetConnections(const std::string& host, const std::string& peer_host) {
  for (const std::weak_ptr<Socket>& weak_socket : sockets_) {
    const std::shared_ptr<Socket> socket = weak_socket.lock();
    if (socket && socket->GetHost() == host &&
        (peer_host.empty() || socket->GetPeerHost() == peer_host)) {
      socket->Reset({ErrorCode::kUnavailable, "the connection was reset"});
    }
  }
}

Result<std::unique_ptr<Listener>> Network::Listen(Process& process, const std::string& address,
                                                  EventLoop::AcceptHandler on_accept) {
  Binding& binding = bindings_[GetBindingKey(process, address)];
  if (!binding.on_accept.expired() && binding.process->IsAlive()) {
    return MakeError(ErrorCode::kConflict, "address {} is in use", address);
  }
  auto shared_handler = std::make_shared<EventLoop::AcceptHandler>(std::move(on_accept));
  binding = {&process, shared_handler};
  return std::make_unique<SimulatedListener>(std::move(shared_handler));
}

std::unique_ptr<Stream> Network::Connect(Process& process, const std::string& address) {
  std::shared_ptr<Socket> client = CreateSocket(process);
  if (process.IsAlive()) {
    simulation_.Schedule(GenerateLatency(), [this, client, key = GetBindingKey(process, address)] {
      DeliverConnectionRequest(client, key);
    });
  }
  return Socket::CreateStream(std::move(client));
}

std::shared_ptr<Socket> Network::CreateSocket(Process& process) {
  std::erase_if(sockets_, [](const std::weak_ptr<Socket>& socket) { return socket.expired(); });
  auto socket = std::make_shared<Socket>(process);
  sockets_.push_back(socket);
  return socket;
}

void Network::DeliverConnectionRequest(const std::shared_ptr<Socket>& client,
                                       const std::string& key) {
  if (!client->IsOpen()) return;
  const auto found = bindings_.find(key);
  if (found != bindings_.end()) {
    const std::string& server_host = found->second.process->GetHost();
    if (!IsReachable(client->GetHost(), server_host) ||
        !IsReachable(server_host, client->GetHost())) {
      WaitForHeal([this, client, key] { DeliverConnectionRequest(client, key); });
      return;
    }
  }
  if (found == bindings_.end() || found->second.on_accept.expired() ||
      !found->second.process->IsAlive()) {
    client->Reset({ErrorCode::kUnavailable, fmt::format("the connection to {} was refused", key)});
    return;
  }
  Process& process = *found->second.process;
  std::shared_ptr<Socket> server = CreateSocket(process);
  Socket::Pair(client, server);
  process.Post([weak_handler = found->second.on_accept,
                stream = Socket::CreateStream(std::move(server))]() mutable {
    if (const auto on_accept = weak_handler.lock()) (*on_accept)(std::move(stream));
  });
}

void Network::NotifyHealWaiters() {
  for (Callback<>& retry : std::exchange(heal_waiters_, {})) {
    simulation_.Schedule(GenerateLatency(), std::move(retry));
  }
}

uint64_t Network::GetBandwidth(const std::string& first_host,
                               const std::string& second_host) const {
  const auto path = path_bandwidths_.find(std::minmax(first_host, second_host));
  if (path != path_bandwidths_.end()) return path->second;
  auto entry = bandwidths_.find(first_host);
  if (entry == bandwidths_.end()) entry = bandwidths_.find(second_host);
  return entry != bandwidths_.end() ? entry->second : options_.bytes_per_second;
}

TimePoint Network::ReserveIngress(const std::string& host, uint64_t size) {
  const auto entry = ingress_links_.find(host);
  if (entry == ingress_links_.end()) return simulation_.GetTime();
  IngressLink& link = entry->second;
  link.busy_until = std::max(link.busy_until, simulation_.GetTime()) +
                    Duration(size * 1'000'000'000 / link.bytes_per_second);
  return link.busy_until;
}

Duration Network::GenerateLatency() {
  Random& random = simulation_.GetRandom();
  const bool is_long = random.GenerateBool(options_.long_delay_probability);
  return random.GenerateDuration(
      options_.min_latency,
      options_.max_latency + (is_long ? options_.max_long_delay : Duration::zero()));
}

}  // namespace walbd::sim
