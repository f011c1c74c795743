#include "cli/volume/difference_import.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "admin/volume_operations.h"
#include "base/zero_check.h"
#include "cli/volume/progress_bar.h"
#include "cli/volume/snapshot_copier.h"
#include "cli/volume/snapshot_export.h"
#include "cli/volume/volume_session.h"
#include "config/files.h"
#include "controller/clone_health.h"
#include "controller/placement.h"
#include "controller/settings_update.h"
#include "controller/volume_rollback.h"
#include "protocol/snapshot_client.h"
#include "writer/quorum_reader.h"

namespace walbd {
namespace {

constexpr uint64_t kMaxOutstandingBlockCount = 4096;
constexpr Duration kChangeListTimeout = 60s;
constexpr Duration kImportRetryDelay = 50ms;
constexpr Duration kReleaseTimeout = 2s;  // For the replicas to see the end of a session.

// The first call binds `name` to its volume for the rest of the import.
Result<VolumeLayout> FetchRecordedLayout(ClusterClient& client, const std::string& name) {
  const Result<VolumeRecord> record = client.Run(ReadVolumeRecord, name);
  if (!record) return std::unexpected(record.error());
  client.BindVolume(record->layout);
  return record->layout;
}

// Returns the volume's layout once it has no rollback.
Result<VolumeLayout> FinishRollback(ClusterClient& client, const std::string& name) {
  UringLoop& loop = client.GetLoop();
  for (const TimePoint deadline = loop.GetTime() + kReleaseTimeout;;) {
    Result<VolumeLayout> layout = FetchRecordedLayout(client, name);
    if (!layout || !layout->settings.rollback) return layout;
    const Status finished = client.Run(ResumeRollback, *layout);
    if (finished) continue;
    if (finished.error().code != ErrorCode::kConflict || loop.GetTime() >= deadline)
      return std::unexpected(finished.error());
    loop.RunTask(Sleep(loop, kImportRetryDelay));
  }
}

const SnapshotRecord* FindByContent(const VolumeLayout& layout, const PortableSnapshot& content) {
  for (const SnapshotRecord& snapshot : layout.settings.snapshots.records) {
    if (snapshot.GetContentId() == content.content_id && !snapshot.IsCreating()) return &snapshot;
  }
  return nullptr;
}

// A series of backups may reuse a name after the source has deleted its earlier holder.
PortableSnapshot AssignUnusedName(const VolumeLayout& layout, PortableSnapshot snapshot) {
  const SnapshotRecord* holder = layout.settings.snapshots.FindByName(snapshot.name);
  if (holder == nullptr || holder->IsCreating()) return snapshot;
  const std::string suffix = fmt::format("-{:016x}", snapshot.content_id);
  snapshot.name = snapshot.name.substr(0, kMaxNameLength - suffix.size()) + suffix;
  return snapshot;
}

bool HasContent(const BufferList& buffers, const BlockRun& run) {
  size_t offset = 0;
  return std::ranges::all_of(buffers, [&](const Buffer& buffer) {
    const size_t position = std::exchange(offset, offset + buffer.size());
    return run.data.empty() ? IsAllZero(buffer.span())
                            : std::ranges::equal(buffer.span(),
                                                 run.data.span().subspan(position, buffer.size()));
  });
}

bool IsDevice(const FileDescriptor& descriptor) {
  struct stat attributes{};
  return fstat(descriptor.Get(), &attributes) == 0 &&
         (S_ISBLK(attributes.st_mode) || S_ISCHR(attributes.st_mode));
}

class DifferenceImporter {
 public:
  DifferenceImporter(ClusterClient& client, VolumeLayout layout, DifferenceFile& file)
      : client_(client), layout_(std::move(layout)), file_(file), session_(client) {}

  Result<uint64_t> Run() {
    Status status = CheckVolume();
    if (status)
      status = session_.Attach(layout_, kImportOwnerName, /*is_read_only=*/true, rollback_id_);
    if (!status) return std::unexpected(status.error());
    const SnapshotRecord* known_base = FindByContent(layout_, base_);
    const Result<SnapshotRecord> base = known_base != nullptr ? *known_base : AdoptBase();
    if (!base) return std::unexpected(base.error());
    status = CheckIsUnchangedSince(*base);
    if (status && layout_.size_bytes < snapshot_.size_bytes)
      status =
          ApplyLayout(client_.Execute(ResizeVolumeOperation{layout_.name, snapshot_.size_bytes}));
    if (status) status = StartRollback(base->id);
    if (status) status = WriteBlocks();
    if (status) status = CreateCopy();
    if (!status) return std::unexpected(status.error());
    if (const std::string& name = file_.GetHeader().snapshot.name; name != snapshot_.name) {
      fmt::print(stderr, "note: volume {} has another snapshot {}, so the file's is named {}\n",
                 layout_.name, name, snapshot_.name);
    }
    return data_bytes_;
  }

 private:
  std::unexpected<Error> MakeBaseError(std::string_view problem) const {
    return MakeError(ErrorCode::kConflict,
                     "the difference from snapshot {} to {} does not apply to volume {}: {}",
                     base_.name, snapshot_.name, layout_.name, problem);
  }

  Status CheckVolume() const {
    if (const SnapshotRecord* copy = FindByContent(layout_, snapshot_)) {
      return MakeError(ErrorCode::kAlreadyExists,
                       "volume {} already has the file's snapshot, as {}", layout_.name,
                       copy->name);
    }
    if (layout_.settings.is_importing) return MakeBaseError("its import is incomplete");
    if (layout_.settings.is_read_only) return MakeBaseError("the volume is read-only");
    if (layout_.settings.handover) return MakeBaseError("the volume has an open handover");
    return {};
  }

  Status ApplyLayout(const Result<VolumeLayout>& layout) {
    if (!layout) return std::unexpected(layout.error());
    layout_ = *layout;
    session_.GetWriter().UpdateLayout(layout_);
    return {};
  }

  // A volume that was imported from a raw image has no record of its origin, so it is read once.
  Result<SnapshotRecord> AdoptBase() {
    const auto mismatch = MakeBaseError(fmt::format(
        "the volume has no copy of snapshot {}; import that, or the difference that leads to it",
        base_.name));
    Result<SnapshotRecord> base = FindSnapshot(layout_, base_.name);
    if (base_.content_digest == 0 ||
        (base ? base->size_bytes : layout_.size_bytes) != base_.size_bytes)
      return mismatch;
    const bool is_new = !base;
    if (is_new) {
      const SnapshotSpec spec{
          .volume_names = {layout_.name}, .name = base_.name, .unix_time_s = base_.unix_time_s};
      const Result<std::vector<SnapshotRecord>> created = client_.Run(CreateSnapshots, spec);
      if (!created) return std::unexpected(created.error());
      base = created->front();
    }
    ContentDigest digest;
    Status status = SnapshotCopier(client_, layout_, *base).CopyBlocks(0, [&digest](auto runs) {
      digest.AddRuns(runs);
      return Status();
    });
    if (status && digest.GetValue() != base_.content_digest) status = mismatch;
    // An existing snapshot keeps its content id, by which earlier exports know it.
    if (status)
      status = client_.Run(RecordSnapshotIdentity, layout_.name, base->id,
                           is_new ? base_.content_id : 0, is_new ? 0 : base_.content_digest);
    if (status) return base;
    // Another import may have adopted the snapshot meanwhile.
    const SettingsEditor remove = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
      const SnapshotRecord* own = settings.snapshots.FindById(base->id);
      if (own != nullptr && own->source_id == 0 && own->content_digest == 0)
        settings.snapshots.Remove(own->id);
      return Status();
    };
    if (is_new) std::ignore = client_.Run(UpdateSettings, layout_.name, remove);
    return std::unexpected(status.error());
  }

  // A block may have been written and then rolled back, so the contents are compared.
  Status CheckIsUnchangedSince(const SnapshotRecord& base) {
    const auto compare_runs = [&](std::span<const BlockRun> runs) {
      for (const BlockRun& run : runs) {
        outstanding_count_ += run.blocks.count;
        auto on_read = [this, run, name = base.name](const Result<BufferList>& data) {
          Status status = data ? Status() : std::unexpected(data.error());
          if (data && !HasContent(*data, run)) {
            status =
                MakeBaseError(fmt::format("it was written since; `walbd volume rollback {} "
                                          "--snapshot {}` discards those writes",
                                          layout_.name, name));
          }
          FinishRequest(run.blocks.count, status);
        };
        session_.GetWriter().Read(run.blocks.first * kBlockSize, run.blocks.count * kBlockSize,
                                  std::move(on_read));
      }
      return WaitForRequests(0);
    };
    return SnapshotCopier(client_, layout_, base)
        .CopyListedBlocks(std::bind_front(&DifferenceImporter::ListChanges, this, base.id),
                          layout_.GetBlockCount(), compare_runs);
  }

  Task<Result<BlockList>> ListChanges(uint64_t snapshot_id, uint64_t first_block) {
    StoreClient& stores = client_.GetAccess().stores;
    const TimePoint deadline = stores.GetLoop().GetTime() + kChangeListTimeout;
    Result<BlockList> page =
        MakeError(ErrorCode::kUnavailable, "volume {} has no quorum", layout_.name);
    while (stores.GetLoop().GetTime() < deadline) {
      VolumeLayout layout = session_.GetWriter().GetLayout();
      const QuorumSample sample = co_await SampleQuorum(stores, layout);
      if (sample.newer_layout) session_.GetWriter().UpdateLayout(*sample.newer_layout);
      if (sample.barrier_seq) {
        const ListSnapshotChangesRequest request{0, snapshot_id, *sample.barrier_seq + 1,
                                                 first_block};
        layout.members = sample.sources;
        page = co_await ListSnapshotBlocksFromMembers(stores, layout.members, request);
        if (page) break;
      }
      co_await Sleep(stores.GetLoop(), kImportRetryDelay);
    }
    co_return page;
  }

  Status StartRollback(uint64_t base_id) {
    // A writer would append a requested marker among the file's blocks. That of another import is
    // a leftover, because this session has the volume.
    const SettingsEditor end_request = [&](const VolumeStatus& /*volume*/,
                                           VolumeSettings& settings) -> Status {
      const SnapshotRecord* requested =
          settings.snapshots.FindById(settings.snapshots.requested_id);
      if (requested == nullptr) return {};
      if (requested->name != snapshot_.name && requested->source_id == 0)
        return MakeBaseError(fmt::format("snapshot {} is being created", requested->name));
      settings.snapshots.Remove(requested->id);
      return {};
    };
    const SessionCheck confirm_session = [this](const VolumeLayout& layout) {
      session_.GetWriter().UpdateLayout(layout);
      return session_.ConfirmOwnership();
    };
    const RollbackStart start{layout_.name, layout_.volume_id, rollback_id_,
                              base_id,      end_request,       confirm_session};
    return ApplyLayout(client_.RunAudited(
        fmt::format("import snapshot {} into volume {}", snapshot_.name, layout_.name),
        BeginRollback(client_.GetAccess(), start)));
  }

  void FinishRequest(uint64_t block_count, const Status& status) {
    outstanding_count_ -= block_count;
    session_.OnRequestDone(status);
  }
  Status WaitForRequests(uint64_t max_block_count) {
    return session_.WaitUntil([=, this] { return outstanding_count_ <= max_block_count; });
  }

  Status WriteBlocks() {
    ProgressBar progress("Importing");
    while (true) {
      const Result<std::vector<BlockRun>> runs =
          session_.RunBlocking([this] { return file_.ReadRuns(); });
      if (!runs) return std::unexpected(runs.error());
      if (runs->empty()) return WaitForRequests(0);
      for (const auto& [blocks, data] : *runs) {
        outstanding_count_ += blocks.count;
        data_bytes_ += data.size();
        auto on_written = std::bind_front(&DifferenceImporter::FinishRequest, this, blocks.count);
        Writer& writer = session_.GetWriter();
        data.empty()
            ? writer.WriteZeroes(blocks.first * kBlockSize, blocks.count * kBlockSize, on_written)
            : writer.Write(blocks.first * kBlockSize, data, on_written);
      }
      progress.Update(runs->back().blocks.GetEnd() * kBlockSize, snapshot_.size_bytes);
      if (Status status = WaitForRequests(kMaxOutstandingBlockCount); !status) return status;
    }
  }

  Status CreateCopy() {
    SnapshotSpec spec = MakeImportedSnapshotSpec(layout_.name, snapshot_);
    spec.rollback_id = rollback_id_;
    // A controller that had taken over would have undone writes before the marker.
    spec.check_content = [this] { return session_.ConfirmOwnership(); };
    const auto snapshots = client_.Run(CreateSnapshots, spec);
    return snapshots ? Status() : std::unexpected(snapshots.error());
  }

  ClusterClient& client_;
  VolumeLayout layout_;
  DifferenceFile& file_;
  const PortableSnapshot snapshot_ = AssignUnusedName(layout_, file_.GetHeader().snapshot);
  const PortableSnapshot base_ = file_.GetHeader().base.value_or(PortableSnapshot());
  const uint64_t rollback_id_ = GenerateId(client_.GetLoop());
  uint64_t outstanding_count_ = 0;  // Of blocks.
  uint64_t data_bytes_ = 0;
  VolumeSession session_;
};

}  // namespace

DifferenceFile::DifferenceFile(std::string path, FileDescriptor descriptor)
    : descriptor_(std::move(descriptor)),
      reader_([this, path = std::move(path)](
                  std::span<uint8_t> output) { return ReadFully(descriptor_, path, output); },
              /*may_be_padded=*/IsDevice(descriptor_)) {}

Result<std::unique_ptr<DifferenceFile>> DifferenceFile::Open(const std::string& path) {
  FileDescriptor descriptor(path == kStandardStreamPath ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                                        : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.IsValid()) return MakeFileError("open", path);
  std::unique_ptr<DifferenceFile> file(new DifferenceFile(path, std::move(descriptor)));
  Result<DifferenceHeader> header = file->reader_.ReadHeader();
  if (!header) return std::unexpected(header.error());
  file->header_ = std::move(*header);
  return file;
}

Result<ImageExtent> DifferenceFile::ReadNext() {
  while (unread_runs_.empty()) {
    const Result<std::vector<BlockRun>> runs = ReadRuns();
    if (!runs) return std::unexpected(runs.error());
    if (runs->empty()) return ImageExtent();
    std::ranges::copy_if(*runs, std::back_inserter(unread_runs_),
                         [](const BlockRun& run) { return !run.data.empty(); });
  }
  ImageExtent extent{unread_runs_.front().blocks.first * kBlockSize, unread_runs_.front().data};
  unread_runs_.pop_front();
  return extent;
}

SnapshotSpec MakeImportedSnapshotSpec(const std::string& volume_name,
                                      const PortableSnapshot& snapshot) {
  return {.volume_names = {volume_name},
          .name = snapshot.name,
          .source_id = snapshot.content_id,
          .unix_time_s = snapshot.unix_time_s};
}

Result<uint64_t> ApplyDifference(ClusterClient& client, const std::string& volume_name,
                                 DifferenceFile& file) {
  const Result<VolumeLayout> layout = FinishRollback(client, volume_name);
  if (!layout) return std::unexpected(layout.error());
  Result<uint64_t> data_bytes = DifferenceImporter(client, *layout, file).Run();
  const Result<VolumeLayout> finished = FinishRollback(client, volume_name);
  if (finished || finished.error().code == ErrorCode::kNotFound) return data_bytes;
  const Error& error = data_bytes ? finished.error() : data_bytes.error();
  return MakeError(
      error.code,
      "{}; volume {} admits no client until a controller has returned it to its newest snapshot",
      error.message, volume_name);
}

}  // namespace walbd
