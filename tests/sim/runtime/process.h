#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/event_loop.h"
#include "tests/sim/runtime/random.h"

namespace walbd::sim {

class Simulation;

enum class KillMode : uint8_t {
  kCrash,     // Peers see their connections close. Unsynced disk writes stay unsynced.
  kPowerCut,  // Peers see nothing until the host restarts. Its open disks lose power.
};

// A simulated process, or a further thread of one. An iteration runs the posted callbacks, then the
// timers, and then transmits. Each iteration occupies the thread for a random time, so that events
// batch.
class Process final : public EventLoop {
 public:
  Process(Simulation& simulation, std::string host);

  TimePoint GetTime() const override;
  uint64_t GenerateRandom() override { return random_.Generate(); }
  Duration GetBusyTime() const override { return busy_time_; }
  void CountEvent(std::string_view name) override;
  // The HOST of a listening address need not be the name of the process's host.
  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  std::unique_ptr<Stream> Connect(const std::string& address) override;
  // Runs `callback` in the next iteration, unless the process is killed first. A call from another
  // thread of the process delays that iteration by a random time.
  void Post(Callback<> callback) override;
  void MoveStream(std::unique_ptr<Stream> stream, EventLoop& target,
                  AcceptHandler on_moved) override;

  // Returns a new loop with the host and the identity of this one. Pause, Resume and Kill of this
  // process apply to it too.
  Process& CreateThread();

  Simulation& GetSimulation() const { return simulation_; }
  const std::string& GetHost() const { return host_; }
  // The process's certificate. Every peer accepts a process without one, and grants it an
  // administrator's rights. SetRole names the certificate after the host.
  void SetIdentity(PeerIdentity identity) { identity_ = std::move(identity); }
  void SetRole(Role role) { SetIdentity({.role = role, .name = host_}); }
  const std::optional<PeerIdentity>& GetIdentity() const { return identity_; }
  bool IsAlive() const { return is_alive_; }
  bool IsPaused() const { return is_paused_; }

  // Like SIGSTOP and SIGCONT: the clock, the disks and the socket buffers keep working.
  void Pause() { SetPaused(true); }
  void Resume() { SetPaused(false); }
  // No callback of the process runs after this, and nothing that its objects do, destructors
  // included, reaches a disk or the network. The caller then destroys those objects. Not to be
  // called from a callback of the same process: use Simulation::Schedule.
  void Kill(KillMode mode);

  // Runs `callback` at the end of the current iteration, or of the next if none is running.
  void PostAtIterationEnd(Callback<> callback);

  // Registers a callback for Kill, and returns the id that unregisters it.
  uint64_t AddKillObserver(Callback<KillMode> observer);
  void RemoveKillObserver(uint64_t id) { kill_observers_.erase(id); }

  void SetMaxIterationTime(Duration duration) { max_iteration_time_ = duration; }

 private:
  friend class Simulation;

  void SetPaused(bool is_paused);
  TimePoint GetNextIterationTime() const;
  void RunIteration();
  void RunCallbacks(std::vector<Callback<>>& callbacks);

  Simulation& simulation_;
  std::string host_;
  const Process* main_thread_ = this;
  std::vector<Process*> threads_;
  std::optional<PeerIdentity> identity_;
  Random random_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  bool is_in_iteration_ = false;
  Duration max_iteration_time_ = 10us;
  Duration busy_time_{};
  TimePoint busy_until_;
  std::vector<Callback<>> posted_callbacks_;
  std::vector<Callback<>> iteration_end_callbacks_;
  std::vector<Callback<>> running_callbacks_;
  std::map<uint64_t, Callback<KillMode>> kill_observers_;
  uint64_t next_observer_id_ = 0;
};

}  // namespace walbd::sim
