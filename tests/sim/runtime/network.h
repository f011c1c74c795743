#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "io/event_loop.h"

namespace walbd::sim {

class Process;
class Simulation;
class Socket;

// Changes apply to bytes that are transmitted afterwards.
struct NetworkOptions {
  Duration min_latency = 20us;
  Duration max_latency = 100us;
  // With this probability a segment, and those behind it, is delayed by up to `max_long_delay`.
  double long_delay_probability = 0;
  Duration max_long_delay = 200ms;
  uint64_t bytes_per_second = 2 * kGiB;  // Of each direction of each connection.
  // The bytes that are in flight or have arrived unread. Beyond it, the send queue grows.
  uint64_t socket_buffer_bytes = 256 * kKiB;
  uint64_t max_segment_bytes = 256 * kKiB;  // A segment arrives at once.
  // The probability that a segment ends at a random byte.
  double split_probability = 0.2;
};

// TCP-like connections between processes. A partition holds bytes, connection requests and closes,
// and delivers them when it heals.
class Network {
 public:
  explicit Network(Simulation& simulation) : simulation_(simulation) {}

  NetworkOptions& GetOptions() { return options_; }

  // Replaces `bytes_per_second` for the connections to and from `host`.
  void SetBandwidth(const std::string& host, uint64_t bytes_per_second) {
    bandwidths_[host] = bytes_per_second;
  }
  // Replaces both for the connections between two hosts.
  void SetPathBandwidth(const std::string& first_host, const std::string& second_host,
                        uint64_t bytes_per_second) {
    path_bandwidths_[std::minmax(first_host, second_host)] = bytes_per_second;
  }
  // Also limits the total rate of all connections to `host`, whose segments then share one queue.
  void SetIngressBandwidth(const std::string& host, uint64_t bytes_per_second) {
    ingress_links_[host].bytes_per_second = bytes_per_second;
  }

  void Partition(const std::string& first_host, const std::string& second_host);
  // `destination_host` stops receiving from `source_host`.
  void PartitionOneWay(const std::string& source_host, const std::string& destination_host);
  // Partitions `host` from every other host, present or future.
  void Isolate(const std::string& host) { isolated_hosts_.insert(host); }
  // Heals both directions between the two hosts. It does not undo Isolate.
  void Heal(const std::string& first_host, const std::string& second_host);
  // Undoes Isolate and every partition that names `host`.
  void HealHost(const std::string& host);
  void HealAll();
  bool IsReachable(const std::string& source_host, const std::string& destination_host) const;

  // Resets the connections of `host`, or only those with `peer_host` if that is not empty.
  void ResetConnections(const std::string& host, const std::string& peer_host = "");

  // The implementations of Process::Listen and Process::Connect.
  Result<std::unique_ptr<Listener>> Listen(Process& process, const std::string& address,
                                           EventLoop::AcceptHandler on_accept);
  std::unique_ptr<Stream> Connect(Process& process, const std::string& address);

 private:
  friend class Socket;
  class SimulatedListener;

  // The owner of an address. It remains after its listener is gone, to route connection requests.
  struct Binding {
    Process* process;
    std::weak_ptr<EventLoop::AcceptHandler> on_accept;
  };

  struct IngressLink {
    uint64_t bytes_per_second = 0;
    TimePoint busy_until;
  };

  std::shared_ptr<Socket> CreateSocket(Process& process);
  void DeliverConnectionRequest(const std::shared_ptr<Socket>& client, const std::string& key);
  // Runs `retry` after the next heal.
  void WaitForHeal(Callback<> retry) { heal_waiters_.push_back(std::move(retry)); }
  void NotifyHealWaiters();
  Duration GenerateLatency();
  uint64_t GetBandwidth(const std::string& first_host, const std::string& second_host) const;
  // Queues `size` bytes on the ingress link of `host`, and returns when they have passed it.
  TimePoint ReserveIngress(const std::string& host, uint64_t size);

  Simulation& simulation_;
  NetworkOptions options_;
  std::map<std::string, Binding> bindings_;
  std::vector<std::weak_ptr<Socket>> sockets_;
  std::set<std::pair<std::string, std::string>> blocked_directions_;
  std::set<std::string> isolated_hosts_;
  std::map<std::string, uint64_t> bandwidths_;
  std::map<std::pair<std::string, std::string>, uint64_t> path_bandwidths_;
  std::map<std::string, IngressLink> ingress_links_;
  std::vector<Callback<>> heal_waiters_;
};

}  // namespace walbd::sim
