// Stops each API request and each command after every iteration of its event loop, which includes
// every call to etcd or a store. Others then repeat it, reverse it, write, or reuse the volume's
// name, and the first one is resumed or killed. It must change nothing that they have established,
// and must leave nothing for an operator to clear (controller/command_scope.h).

#include "admin/operations.h"
#include "controller/clone_admin.h"
#include "metadata/keys.h"
#include "tests/sim/scenarios/requester_host.h"
#include "tests/sim/scenarios/scenario.h"
#include "writer/writer.h"

namespace walbd::sim {
namespace {

constexpr Duration kSettlingTimeout = 150s;
// Covers an attach that a resumed request would still complete.
constexpr Duration kLateEffectDelay = 500ms;
// Longer than the timeouts of requests, than a controller waits for a rollback, and than
// SuspensionWatch::kMaxSuspension.
constexpr Duration kLongPause = 12s;
constexpr const char* kCreateVolume = R"(PUT /volumes/v {"size_bytes": 65536})";
constexpr const char* kCreateClone =
    R"(PUT /volumes/v {"source": {"volume": "image", "snapshot": "base"}})";
constexpr const char* kDeleteVolume = "DELETE /volumes/v?force=true";
constexpr const char* kCreateBase = "PUT /volumes/v/snapshots/base";
constexpr const char* kDeleteBase = "DELETE /volumes/v/snapshots/base";
constexpr const char* kAttach = R"(PUT /volumes/v/attachments/job {"gateway": "host"})";
constexpr const char* kFence = "DELETE /volumes/v/attachments/job";
constexpr const char* kGrant = "PUT /volumes/v/grants/host";
constexpr const char* kUngrant = "DELETE /volumes/v/grants/host?force=true";
// The test executes these steps itself.
constexpr const char* kStartHandover = "start the handover";
constexpr const char* kEndHandover = "end the handover";
constexpr const char* kWrite = "write";

using Steps = std::vector<std::string>;

// A change of the volume "v", as an API request or as a command.
struct Subject {
  std::string name;
  Steps setup;
  std::string request;
  Command command;
  Steps reversal;  // What a client may do after its repetition has succeeded.
  // The same for a command, which may still make its own change unless its pause was long.
  Steps reversal_after_long_pause;
};

template <typename Operation>
Task<Status> ExecuteForStatus(ClusterAccess cluster, Operation operation) {
  const auto result = co_await ExecuteOperation(cluster, operation);
  co_return result ? Status() : std::unexpected(result.error());
}

Command MakeCommand(const auto& operation) {
  return [operation](ClusterAccess cluster) { return ExecuteForStatus(cluster, operation); };
}

Task<Status> FindAndDeleteVolume(ClusterAccess cluster) {
  const std::vector<std::string> names(1, "v");
  const auto layouts = co_await FindLayouts(cluster, names, /*allows_missing=*/false);
  if (!layouts) co_return std::unexpected(layouts.error());
  const DeleteVolumesOperation operation{.layouts = *layouts};
  const std::vector<Status> results = co_await ExecuteOperation(cluster, operation);
  co_return results.front();
}

std::vector<Subject> ListSubjects() {
  const Steps plain = {kCreateVolume, kWrite};
  const Steps changed = {kCreateVolume, kWrite, kCreateBase, kWrite};
  const Steps granted = {kCreateVolume, kGrant};
  const Steps attached = {kCreateVolume, kAttach};
  return {
      {"PutVolume", {}, kCreateVolume, {}, {kDeleteVolume}},
      {"PutClone", {}, kCreateClone, {}, {kDeleteVolume}},
      {"DeleteVolume", plain, kDeleteVolume},
      {"PatchSize", plain, R"(PATCH /volumes/v {"size_bytes": 131072})"},
      {"PatchReadOnly",
       plain,
       R"(PATCH /volumes/v {"read_only": true})",
       {},
       {R"(PATCH /volumes/v {"read_only": false})"}},
      {"PutLimits",
       plain,
       R"(PUT /volumes/v/limits {"iops": 1000})",
       {},
       {"PUT /volumes/v/limits {}"}},
      {"PostRename",
       plain,
       R"(POST /volumes/v/rename {"name": "w"})",
       {},
       {R"(POST /volumes/w/rename {"name": "v"})"}},
      {"PostFlatten", {kCreateClone}, "POST /volumes/v/flatten"},
      {"PostRollback", changed, R"(POST /volumes/v/rollback {"snapshot": "base"})"},
      {"PutSnapshot", plain, kCreateBase, {}, {kDeleteBase}},
      {"DeleteSnapshot", changed, kDeleteBase, {}, {kCreateBase}},
      {"PutAttachment", plain, kAttach, {}, {kFence, kUngrant}},
      {"DeleteAttachment", attached, kFence, {}, {kAttach}},
      {"PutGrant", plain, kGrant, {}, {kUngrant}},
      {"DeleteGrant", granted, "DELETE /volumes/v/grants/host", {}, {kGrant}},
      {"DeleteGrantByForce", attached, kUngrant, {}, {kAttach}},

      {"VolumeDelete", plain, "", FindAndDeleteVolume},
      {"VolumeResize", plain, "", MakeCommand(ResizeVolumeOperation{"v", 131072})},
      {"VolumeSet",
       plain,
       "",
       MakeCommand(ChangeSettingsOperation{"v", {.request_limit = {1000}}}),
       {},
       {"PUT /volumes/v/limits {}"}},
      {"VolumeRename", plain, "", MakeCommand(RenameVolumeOperation{"v", "w"})},
      {"VolumeFlatten", {kCreateClone}, "", MakeCommand(FlattenVolumeOperation{"v"})},
      {"VolumeRollback", changed, "", MakeCommand(RollBackVolumeOperation{"v", "base"})},
      {"VolumeGrant", plain, "", MakeCommand(GrantVolumeOperation{"v", "host"}), {}, {kUngrant}},
      {"VolumeDetach", granted, "", MakeCommand(DetachVolumeOperation{"v"}), {}, {kGrant}},
      {"VolumeDetachByForce",
       attached,
       "",
       MakeCommand(DetachVolumeOperation{"v", {.is_forced = true}}),
       {},
       {kAttach}},
      {"VolumeTakeover",
       attached,
       "",
       MakeCommand(TakeOverVolumeOperation{"v", "host"}),
       {},
       {kEndHandover, kAttach}},
      {"HandoverStart",
       plain,
       "",
       MakeCommand(StartHandoverOperation{"v", "host"}),
       {},
       {kEndHandover}},
      {"HandoverEnd", {kCreateVolume, kStartHandover}, "", MakeCommand(EndHandoverOperation{"v"})},
      {"SnapshotCreate",
       plain,
       "",
       MakeCommand(CreateSnapshotOperation{{"v"}, "base", true}),
       {},
       {kDeleteBase}},
      {"SnapshotCreateGroup",
       {kCreateVolume, R"(PUT /volumes/w {"size_bytes": 65536})"},
       "",
       MakeCommand(CreateSnapshotOperation{{"v", "w"}, "base", true})},
      {"SnapshotDelete",
       changed,
       "",
       MakeCommand(DeleteSnapshotOperation{"v", "base"}),
       {kCreateBase}},
      {"AttachmentCreate",
       plain,
       "",
       MakeCommand(CreateAttachmentOperation{"v", {"job", "host"}}),
       {},
       {kFence, kUngrant}},
      {"AttachmentDelete",
       attached,
       "",
       MakeCommand(DeleteAttachmentOperation{"v", "job"}),
       {},
       {kAttach}},
  };
}

// What happens while the first execution is paused.
enum class Interference : uint8_t {
  kRepeatAndWrite,       // Repeats it, takes its reversal's steps, and writes.
  kRepeatAfterTimeouts,  // The same, and the pause lasts until its requests have timed out.
  kReuseName,            // Replaces the volume with another one in the same state.
  kWriteAfterTimeouts,   // Nobody repeats it, and a client writes once the stores have released it.
  kKill,                 // Nobody repeats it, and it never resumes.
};

constexpr std::array<const char*, 5> kInterferenceNames = {
    "RepeatAndWrite", "RepeatAfterTimeouts", "ReuseName", "WriteAfterTimeouts", "Kill"};

struct Case {
  Subject subject;
  Interference interference = Interference::kKill;

  std::string GetName() const {
    return subject.name + "_" + kInterferenceNames.at(std::to_underlying(interference));
  }
  friend void PrintTo(const Case& value, std::ostream* stream) { *stream << value.GetName(); }
};

std::vector<Case> ListCases() {
  std::vector<Case> cases;
  for (const Subject& subject : ListSubjects()) {
    for (size_t index = 0; index < kInterferenceNames.size(); ++index)
      cases.push_back({subject, static_cast<Interference>(index)});
  }
  return cases;
}

class PausePointTest : public ::testing::TestWithParam<Case> {
 protected:
  PausePointTest() {
    const Transaction registration{.mutations = {{std::string(keys::kGatewayPrefix) + "host",
                                                  EncodeRecord(GatewayRecord{.name = "host"})}}};
    EXPECT_TRUE(simulation_.RunTask(admin_.metadata.Commit(registration)));
    second_.Start();
    RunSteps({R"(PUT /volumes/image {"size_bytes": 65536})"});
    WriteBlock("image");
    RunSteps({"PUT /volumes/image/snapshots/base"});
  }

  // Returns false if the execution ends within `iteration_count` iterations.
  bool RunTrial(int iteration_count) {
    RunSteps(subject_.setup);
    first_.Start();
    std::optional<Status> command_result;
    std::optional<ApiCall> call;
    if (subject_.command) {
      first_.StartCommand(subject_.command, command_result);
      // A command that is paused before it has read its volume is one that starts later.
      RunUntil("the command reads", [&] { return first_.HasReadVolumeRecord(); });
    } else {
      call.emplace(scenario_.GetAdmin().GetProcess(), first_.GetAddress(), subject_.request);
    }
    const std::optional<Status>& result = call ? call->GetResult() : command_result;
    for (int count = 0; count < iteration_count && !result; ++count) {
      const Duration busy_time = first_.GetProcess().GetBusyTime();
      RunUntil("an iteration runs",
               [&] { return result || first_.GetProcess().GetBusyTime() != busy_time; });
    }
    const bool is_paused = !result;
    if (is_paused) {
      first_.Pause();
      call.reset();
      Interfere(command_result);
    } else {
      EXPECT_TRUE(*result) << result->error().message;
    }
    first_.Kill(KillMode::kCrash);
    DeleteVolumes();
    return is_paused;
  }

 private:
  void Interfere(const std::optional<Status>& command_result) {
    const Interference interference = GetParam().interference;
    if (interference == Interference::kKill) {
      first_.Kill(KillMode::kCrash);
      simulation_.RunFor(kLateEffectDelay);
      WaitUntilSettled();
      CheckSnapshotsExist();
      return;
    }
    if (interference == Interference::kWriteAfterTimeouts) {
      simulation_.RunFor(kLongPause);
      if (!IsWritable()) return Resume(command_result);
      const uint64_t volume_id = FindRecord("v").value_or(VolumeRecord()).layout.volume_id;
      const uint8_t content = WriteBlock("v");
      Resume(command_result);
      const std::optional<VolumeRecord> record = FindRecord("v");
      if (record && record->layout.volume_id == volume_id && IsWritable()) {
        EXPECT_EQ(AccessBlock("v", std::nullopt), content);
      }
      return;
    }
    if (interference == Interference::kReuseName) {
      DeleteVolumes();
      RunSteps(subject_.setup.empty() ? Steps{kCreateVolume} : subject_.setup);
    } else {
      RunWithRetries(subject_.request, subject_.command, /*allows_missing=*/true);
      const bool is_long = interference == Interference::kRepeatAfterTimeouts;
      if (is_long) simulation_.RunFor(kLongPause);
      // Without the reversal, the first execution also meets what the repetition has confirmed.
      RunSteps(is_long ? subject_.reversal_after_long_pause : subject_.reversal);
    }
    if (IsWritable()) WriteBlock("v");
    const std::string expected_state = DescribeState();
    Resume(command_result);
    EXPECT_EQ(DescribeState(), expected_state);
  }

  void Resume(const std::optional<Status>& command_result) {
    first_.Resume();
    if (subject_.command) RunUntil("the command ends", [&] { return command_result.has_value(); });
    simulation_.RunFor(kLateEffectDelay);
    WaitUntilSettled();
    CheckSnapshotsExist();
  }

  void RunUntil(std::string_view goal, const std::function<bool()>& predicate) {
    EXPECT_TRUE(simulation_.RunUntil(predicate, kSettlingTimeout)) << "timeout until " << goal;
  }

  // As a client does, it repeats `request` or `command` until that succeeds.
  void RunWithRetries(const std::string& request, const Command& command, bool allows_missing) {
    std::optional<Status> result;
    const auto succeeds = [&] {
      result.reset();
      if (command) {
        second_.StartCommand(command, result);
        RunUntil("a command ends", [&] { return result.has_value(); });
      } else {
        const ApiCall call(scenario_.GetAdmin().GetProcess(), second_.GetAddress(), request);
        RunUntil(request, [&] { return call.GetResult().has_value(); });
        result = call.GetResult();
      }
      // The first execution may have deleted or renamed the object.
      return !result || *result || (allows_missing && IsMissingOrRenamed(result->error()));
    };
    EXPECT_TRUE(scenario_.PollUntil(succeeds, kSettlingTimeout))
        << request << ": " << (result && !*result ? result->error().message : "");
  }

  static bool IsMissingOrRenamed(const Error& error) {
    return error.code == ErrorCode::kNotFound || error.message.contains("volume w already exists");
  }

  void RunSteps(const Steps& steps) {
    for (const std::string& step : steps) {
      Command command;
      if (step == kStartHandover) command = MakeCommand(StartHandoverOperation{"v", "host"});
      if (step == kEndHandover) command = MakeCommand(EndHandoverOperation{"v"});
      step == kWrite ? static_cast<void>(WriteBlock("v"))
                     : RunWithRetries(step, command, /*allows_missing=*/false);
    }
  }

  void DeleteVolumes() { RunSteps({kDeleteVolume, "DELETE /volumes/w?force=true"}); }

  std::optional<VolumeRecord> FindRecord(const std::string& name) {
    const auto& entries = scenario_.GetMetadataServer().GetEntries();
    const auto entry = entries.find(keys::GetVolumeKey(name));
    if (entry == entries.end()) return std::nullopt;
    return DecodeRecord<VolumeRecord>(entry->second).value();
  }

  std::vector<Holder> ListHolders(const std::string& name) {
    return simulation_.RunTask(GetVolumeStatus(admin_, name)).value().ownership.ListHolders();
  }

  bool IsWritable() {
    const std::optional<VolumeRecord> record = FindRecord("v");
    return record && record->state == VolumeState::kActive &&
           !record->layout.settings.is_read_only && !record->layout.settings.handover &&
           ListHolders("v").empty();
  }

  // Writes `content` to block 0 in a new session, or reads the block. Returns its first byte.
  uint8_t AccessBlock(const std::string& name, std::optional<uint8_t> content) {
    std::optional<Result<uint8_t>> result;
    const auto succeeds = [&] {
      result.reset();
      std::unique_ptr<Writer> writer;
      WriterOptions options{.layout = FindRecord(name).value().layout, .owner_name = "client"};
      options.ancestor_access.find_layout = MakeLayoutLookup(admin_.metadata);
      options.on_stopped = [&](Error error) { result = std::unexpected(std::move(error)); };
      options.on_attached = [&] {
        if (!content) {
          return writer->Read(0, kBlockSize, [&](const Result<BufferList>& data) {
            result = data.value().front().data()[0];
          });
        }
        const Buffer data = Buffer::Allocate(kBlockSize);
        std::fill_n(data.data(), data.size(), *content);
        writer->Write(0, data, [&](const Status& status) {
          result = status ? Result<uint8_t>(*content) : std::unexpected(status.error());
        });
      };
      writer = Writer::Create(admin_.stores, std::move(options));
      RunUntil("a client is served", [&] { return result.has_value(); });
      return !result || result->has_value();
    };
    EXPECT_TRUE(scenario_.PollUntil(succeeds, kSettlingTimeout))
        << (result && !*result ? result->error().message : "");
    simulation_.RunFor(10ms);  // The stores see the session end.
    return result.value_or(0).value_or(0);
  }

  uint8_t WriteBlock(const std::string& name) { return AccessBlock(name, ++last_content_); }

  // Everything that a client has been told about the volumes.
  std::string DescribeState() {
    std::string text;
    for (const char* name : {"v", "w"}) {
      const std::optional<VolumeRecord> record = FindRecord(name);
      if (!record) continue;
      text += api::FormatVolume(*record).dump();
      const VolumeSettings& settings = record->layout.settings;
      for (const SnapshotRecord& snapshot : settings.snapshots.records)
        text += fmt::format("\nsnapshot {:x} of {} bytes", snapshot.id, snapshot.size_bytes);
      if (settings.handover) text += fmt::format("\nhandover {}", settings.handover->generation);
      for (const Holder& holder : ListHolders(name))
        text += fmt::format("\nholder {} {:x}", holder.name, holder.attachment_id);
    }
    if (IsWritable()) text += fmt::format("\ncontent {}", AccessBlock("v", std::nullopt));
    return text;
  }

  bool HasUnfinishedOperation(const std::string& name) {
    const std::optional<VolumeRecord> record = FindRecord(name);
    if (!record) return false;
    const VolumeSettings& settings = record->layout.settings;
    return record->state != VolumeState::kActive || settings.rollback ||
           settings.clone.is_flattening || settings.HasUnsettledGrants() ||
           std::ranges::any_of(settings.snapshots.records, &SnapshotRecord::IsCreating);
  }

  void WaitUntilSettled() {
    const auto is_settled = [&] {
      return !HasUnfinishedOperation("v") && !HasUnfinishedOperation("w");
    };
    EXPECT_TRUE(scenario_.PollUntil(is_settled, kSettlingTimeout))
        << "an operation is unfinished: " << EncodeRecord(FindRecord("v").value_or(VolumeRecord()));
  }

  // Replicas have every listed snapshot, and a group is complete or absent.
  void CheckSnapshotsExist() {
    std::vector<size_t> snapshot_counts;
    for (const char* name : {"v", "w"}) {
      if (!FindRecord(name)) continue;
      const auto snapshots = simulation_.RunTask(ListSnapshots(admin_, name)).value();
      for (const SnapshotStatus& snapshot : snapshots) EXPECT_GE(snapshot.copy_count, 2U);
      snapshot_counts.push_back(snapshots.size());
    }
    if (snapshot_counts.size() == 2) {
      EXPECT_EQ(snapshot_counts[0], snapshot_counts[1]);
    }
  }

  const Subject& subject_ = GetParam().subject;
  Scenario scenario_{1, {.gateway_count = 1, .volume_block_counts = {}}};
  Simulation& simulation_ = scenario_.GetSimulation();
  const ClusterAccess admin_ = scenario_.GetAdminAccess();
  RequesterHost first_{scenario_, "first"};
  RequesterHost second_{scenario_, "second"};
  uint8_t last_content_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Operations, PausePointTest, ::testing::ValuesIn(ListCases()),
                         [](const auto& parameter) { return parameter.param.GetName(); });

TEST_P(PausePointTest, UndoesNothingAndLeavesNothingUnfinished) {
  int iteration_count = 0;
  for (bool is_paused = true; is_paused && !HasFailure(); iteration_count += kIsSanitized ? 7 : 1) {
    SCOPED_TRACE(fmt::format("paused after {} iterations", iteration_count));
    is_paused = RunTrial(iteration_count);
  }
  EXPECT_GT(iteration_count, 5);
}

}  // namespace
}  // namespace walbd::sim
