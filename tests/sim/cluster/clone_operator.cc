#include "tests/sim/cluster/clone_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/snapshot_admin.h"
#include "controller/volume_flatten.h"
#include "controller/volume_rollback.h"
#include "io/concurrency.h"
#include "writer/writer.h"

namespace walbd::sim {
namespace {

constexpr size_t kMaxCloneOperations = 3;
constexpr size_t kMaxVolumeCount = 6;
constexpr Duration kOperatorRetryDelay = 500ms;

template <typename T>
Task<> RunAndNotify(Task<T> task, Callback<T> done) {
  T result = co_await std::move(task);
  done(std::move(result));
}

template <typename T>
Task<> RunAfterDelay(EventLoop& loop, Duration delay, Task<T> task, T& result) {
  co_await Sleep(loop, delay);
  result = co_await std::move(task);
}

// Destroys `command` after `lifetime`, as the death of its process does.
template <typename T>
Task<Result<T>> RunForAtMost(EventLoop& loop, Task<Result<T>> command,
                             std::optional<Duration> lifetime) {
  Result<T> result = MakeError(ErrorCode::kTimeout, "the command was killed");
  Condition finished(loop);
  Callback<Result<T>> on_finished = [&](Result<T> value) {
    result = std::move(value);
    finished.NotifyAll();
  };
  TaskGroup process;
  process.Spawn(RunAndNotify(std::move(command), std::move(on_finished)));
  if (process.GetTaskCount() > 0) co_await finished.Wait(lifetime);
  if (process.GetTaskCount() > 0) loop.CountEvent("client.command_killed");
  co_return result;
}

}  // namespace

void CloneOperator::StartRandomOperation(bool may_remove_volumes) {
  if (tasks_.GetTaskCount() >= kMaxCloneOperations || cluster_.GetVolumes().empty()) return;
  CheckedVolume& volume = *random_.ChooseElement(cluster_.GetVolumes());
  if (!busy_volume_names_.insert(volume.name).second) return;
  tasks_.Spawn(RunRandomOperation(volume, may_remove_volumes && cluster_.GetVolumes().size() > 1));
}

std::optional<Duration> CloneOperator::GenerateLifetime() {
  if (random_.GenerateBool()) return std::nullopt;
  return random_.GenerateLogUniform(500, 200'000) * 1us;
}

// A volume leaves Cluster::GetVolumes before the first suspension.
Task<> CloneOperator::RunRandomOperation(CheckedVolume& volume, bool may_remove_volume) {
  std::vector<Snapshot*> snapshots;
  for (Snapshot* snapshot : snapshots_) {
    if (snapshot->volume == &volume && !snapshot->may_be_deleted) snapshots.push_back(snapshot);
  }
  Snapshot* snapshot = snapshots.empty() ? nullptr : random_.ChooseElement(snapshots);
  const bool is_clone = std::ranges::count(dependences_, &volume, &Dependence::clone) > 0;
  const bool may_clone = cluster_.GetVolumes().size() < kMaxVolumeCount;
  const uint64_t choice = random_.GenerateBelow(10);
  if (is_clone && snapshot == nullptr && choice < 4) {
    co_await FlattenWithInterruptions(volume);
  } else if (may_remove_volume && choice == 9) {
    std::ignore = co_await DeleteVolume(volume);
  } else if (snapshot == nullptr || choice == 0) {
    const Result<Snapshot*> created = co_await CreateSnapshot(volume);
    if (created && may_clone && random_.GenerateBool(0.7)) std::ignore = co_await Clone(**created);
  } else if (may_remove_volume && choice < 5) {
    std::ignore = co_await RollBack(*snapshot, GenerateLifetime());
  } else if (may_clone && choice < 7) {
    std::ignore = co_await Clone(*snapshot);
  } else if (may_clone && choice == 7) {
    co_await RaceCloneWithDeletion(*snapshot);
  } else {
    std::ignore = co_await DeleteSnapshot(*snapshot);
  }
  busy_volume_names_.erase(volume.name);
}

Task<Result<CloneOperator::Snapshot*>> CloneOperator::CreateSnapshot(CheckedVolume& volume) {
  const Result<Snapshot*> created = co_await snapshot_operator_.Create(volume);
  if (!created) co_return created;
  Snapshot& snapshot = **created;
  const VolumeLayout layout = cluster_.GetLayout(volume);
  // After a resize that has failed, the checker may not know the snapshot's size.
  if (layout.GetBlockCount() != snapshot.history.GetBlockCount())
    co_return MakeError(ErrorCode::kConflict, "the volume was resized");
  for (const Member& member : layout.members) {
    if (!snapshot.history.IsFullyRead())
      std::ignore = co_await snapshot_operator_.Read(snapshot, member);
  }
  if (!snapshot.history.IsFullyRead())
    co_return MakeError(ErrorCode::kUnavailable, "no member has returned the snapshot");
  co_return snapshots_.emplace_back(&snapshot);
}

std::string CloneOperator::GetSnapshotName(const Snapshot& snapshot) const {
  const VolumeLayout layout = cluster_.GetLayout(*snapshot.volume);
  const SnapshotRecord* record = layout.settings.snapshots.FindById(snapshot.id);
  return record != nullptr ? record->name : "unlisted";
}

Task<Result<CheckedVolume*>> CloneOperator::Clone(Snapshot& snapshot) {
  const ClusterAccess access = cluster_.GetAdminAccess();
  const CloneSource source{snapshot.volume->name, GetSnapshotName(snapshot)};
  Result<VolumeSpec> spec = co_await PrepareClone(access, source);
  if (!spec) co_return std::unexpected(spec.error());
  CheckedVolume& clone = cluster_.PrepareVolume(*spec);
  spdlog::info("cloning {} of {} as {}", source.snapshot_name, source.volume_name, clone.name);
  clone.inherited_contents = snapshot.history.GetContents();
  clone.history.ReplaceContent(clone.inherited_contents);
  const Result<VolumeLayout> layout = co_await CreateVolume(access, *spec);
  if (layout) {
    cluster_.GetSimulation().CountEvent("client.clone_created");
    if (spec->settings.clone.ancestors.size() > 1)
      cluster_.GetSimulation().CountEvent("client.clone_of_clone_created");
    dependences_.push_back({&clone, &snapshot});
    if (snapshot.is_deleted) CheckHadNoClone(*snapshot.volume, &snapshot);
    cluster_.GetVolumes().push_back(&clone);
    co_return &clone;
  }
  // The creation may have taken effect.
  for (;; co_await Sleep(cluster_.GetAdmin().GetProcess(), kOperatorRetryDelay)) {
    const Status deleted = co_await walbd::DeleteVolume(access, clone.name);
    if (deleted || deleted.error().code == ErrorCode::kNotFound) break;
  }
  co_return std::unexpected(layout.error());
}

void CloneOperator::CheckHadNoClone(const CheckedVolume& volume, const Snapshot* snapshot) {
  for (const Dependence& dependence : dependences_) {
    if (dependence.may_be_flattened || dependence.parent->volume != &volume) continue;
    if (snapshot != nullptr && dependence.parent != snapshot) continue;
    cluster_.GetChecker().Fail(fmt::format("P9: {}{} was deleted although {} is its clone",
                                           snapshot != nullptr ? "a snapshot of " : "", volume.name,
                                           dependence.clone->name));
  }
}

Task<Status> CloneOperator::DeleteSnapshot(Snapshot& snapshot) {
  const Status deleted = co_await snapshot_operator_.Delete(snapshot);
  if (deleted) CheckHadNoClone(*snapshot.volume, &snapshot);
  const auto is_its_clone = [&snapshot](const Dependence& dependence) {
    return dependence.parent == &snapshot && !dependence.may_be_flattened;
  };
  if (!deleted && std::ranges::any_of(dependences_, is_its_clone)) {
    cluster_.GetSimulation().CountEvent("client.parent_deletion_refused");
    snapshot.may_be_deleted = false;
  }
  co_return deleted;
}

Task<> CloneOperator::RaceCloneWithDeletion(Snapshot& snapshot) {
  Result<CheckedVolume*> clone;
  Status deleted;
  const size_t delayed_index = random_.GenerateBelow(2);
  const Duration delay = random_.GenerateLogUniform(1, 20'000) * 1us;
  EventLoop& loop = cluster_.GetAdmin().GetProcess();
  const IndexedTask run_command = [&](size_t index) {
    const Duration own_delay = index == delayed_index ? delay : Duration::zero();
    if (index == 0) return RunAfterDelay(loop, own_delay, Clone(snapshot), clone);
    return RunAfterDelay(loop, own_delay, DeleteSnapshot(snapshot), deleted);
  };
  co_await RunConcurrently(loop, 2, 2, run_command);
  cluster_.GetSimulation().CountEvent("client.clone_raced_deletion");
}

Task<Status> CloneOperator::DeleteVolume(CheckedVolume& volume) {
  const auto is_its_clone = [&volume](const Dependence& dependence) {
    return dependence.parent->volume == &volume;
  };
  const auto is_certain = [&](const Dependence& dependence) {
    return is_its_clone(dependence) && !dependence.may_be_flattened;
  };
  const bool has_clones = std::ranges::any_of(dependences_, is_certain);
  if (!has_clones && std::ranges::any_of(dependences_, is_its_clone))
    co_return MakeError(ErrorCode::kConflict, "the checker cannot tell whether it has a clone");
  spdlog::info("deleting {}", volume.name);
  std::erase(cluster_.GetVolumes(), &volume);
  for (Client* client : cluster_.ListClients(&volume)) client->session.Close();
  // A clone of a volume that must stay is not flattened or deleted meanwhile.
  std::vector<std::string> locked_names;
  for (Dependence& dependence : dependences_) {
    if (is_certain(dependence) && busy_volume_names_.insert(dependence.clone->name).second)
      locked_names.push_back(dependence.clone->name);
    if (dependence.clone == &volume) dependence.may_be_flattened |= !has_clones;
  }
  const DeleteOptions options{.is_forced = true};
  Status deleted = MakeError(ErrorCode::kConflict, "its clones are busy");
  while (!has_clones || !locked_names.empty()) {
    deleted = co_await walbd::DeleteVolume(cluster_.GetAdminAccess(), volume.name, options);
    if (!deleted && deleted.error().code == ErrorCode::kNotFound && !has_clones) deleted = {};
    if (deleted || has_clones) break;
    co_await Sleep(cluster_.GetAdmin().GetProcess(), kOperatorRetryDelay);
  }
  for (const std::string& name : locked_names) busy_volume_names_.erase(name);
  if (!deleted) {
    cluster_.GetVolumes().push_back(&volume);
    co_return deleted;
  }
  CheckHadNoClone(volume, nullptr);
  std::erase_if(dependences_,
                [&volume](const Dependence& entry) { return entry.clone == &volume; });
  co_return deleted;
}

Task<Status> CloneOperator::Flatten(CheckedVolume& volume, std::optional<Duration> lifetime) {
  spdlog::info("flattening {}", volume.name);
  for (Dependence& dependence : dependences_)
    dependence.may_be_flattened |= dependence.clone == &volume;
  const Result<VolumeLayout> layout =
      co_await RunForAtMost(cluster_.GetAdmin().GetProcess(),
                            FlattenVolume(cluster_.GetAdminAccess(), volume.name), lifetime);
  if (!layout) co_return std::unexpected(layout.error());
  cluster_.GetSimulation().CountEvent("client.clone_flattened");
  volume.inherited_contents.clear();  // A restore of etcd may show the ancestors again.
  std::erase_if(dependences_,
                [&volume](const Dependence& entry) { return entry.clone == &volume; });
  co_return Status();
}

Task<> CloneOperator::FlattenWithInterruptions(CheckedVolume& volume) {
  // A snapshot whose creation has failed may remain, and prevents the flatten.
  while (cluster_.GetLayout(volume).settings.snapshots.records.empty()) {
    const Status flattened = co_await Flatten(volume, GenerateLifetime());
    if (flattened) break;
    spdlog::info("the flatten of {} has failed: {}", volume.name, flattened.error().message);
    co_await Sleep(cluster_.GetAdmin().GetProcess(), random_.GenerateLogUniform(1, 2000) * 1ms);
  }
}

Task<std::vector<uint8_t>> CloneOperator::ReadVolume(VolumeLayout layout) {
  Host& admin = cluster_.GetAdmin();
  for (;; co_await Sleep(admin.GetProcess(), kOperatorRetryDelay)) {
    std::optional<Result<BufferList>> data;
    Condition finished(admin.GetProcess());
    const auto finish = [&](Result<BufferList> result) {
      data = std::move(result);
      finished.NotifyAll();
    };
    WriterOptions options{.layout = layout, .owner_name = admin.GetName()};
    options.ancestor_access.find_layout = MakeLayoutLookup(admin.GetMetadata());
    std::unique_ptr<Writer> writer;
    options.on_attached = [&] { writer->Read(0, writer->GetSize(), finish); };
    options.on_stopped = [&](Error error) { finish(std::unexpected(std::move(error))); };
    writer = Writer::Create(admin.GetStoreClient(), std::move(options));
    co_await finished.Wait(30s);
    if (data && *data) {
      std::vector<uint8_t> bytes;
      for (const Buffer& buffer : **data)
        bytes.insert(bytes.end(), buffer.data(), buffer.data() + buffer.size());
      co_return bytes;
    }
    Catalog catalog(admin.GetMetadata());
    const Result<VolumeLayout> recorded = co_await catalog.GetLayout(layout.name);
    if (recorded) layout = *recorded;
  }
}

Task<Result<uint64_t>> CloneOperator::RollBack(Snapshot& snapshot,
                                               std::optional<Duration> lifetime) {
  CheckedVolume& volume = *snapshot.volume;
  EventLoop& loop = cluster_.GetAdmin().GetProcess();
  const std::string snapshot_name = GetSnapshotName(snapshot);
  spdlog::info("rolling {} back to {}", volume.name, snapshot_name);
  std::erase(cluster_.GetVolumes(), &volume);
  for (Client* client : cluster_.ListClients(&volume)) client->session.Close();
  const VolumeLayout layout = cluster_.GetLayout(volume);
  volume.attachments.BeginWritingAttach();
  const Result<uint64_t> result = co_await RunForAtMost(
      loop, RollBackVolume(cluster_.GetAdminAccess(), volume.name, snapshot_name), lifetime);
  spdlog::info("the rollback of {}: {}", volume.name, result ? "done" : result.error().message);
  // A request to etcd may still be on its way.
  if (!result) co_await Sleep(loop, 1s);
  const std::vector<uint8_t> bytes = co_await ReadVolume(layout);
  volume.attachments.EndWritingAttach();

  const CellRange cells = CellRange::FromBlocks(0, bytes.size() / kBlockSize);
  std::vector<uint64_t> contents(cells.end);
  Status status = IdentifyCells(cells, bytes, contents);
  std::vector<uint64_t> expected = snapshot.history.GetContents();
  expected.resize(contents.size(), kZeroContent);
  if (contents == expected) {
    cluster_.GetSimulation().CountEvent(result ? "client.volume_rolled_back"
                                               : "client.rollback_completed_later");
    volume.history.ReplaceContent(contents);
  } else if (result) {
    const auto cell = std::ranges::mismatch(contents, expected).in1 - contents.begin();
    status = MakeError(ErrorCode::kCorruption, "block {} holds write {} in place of {}",
                       cell / kCellsPerBlock, contents[cell], expected[cell]);
  } else {
    status = volume.history.CompleteRead(volume.history.BeginRead(cells), bytes);
  }
  cluster_.GetChecker().Expect(status, fmt::format("P9: after a rollback of {}", volume.name));
  cluster_.GetVolumes().push_back(&volume);
  co_return result;
}

}  // namespace walbd::sim
