#include "replica/read_service.h"

#include <utility>

namespace walbd {
namespace {

// Several times what a writer has outstanding.
constexpr uint64_t kMaxReadingBlocks = 16384;

}  // namespace

void ReadService::OnRead(Follower& follower, const ReplyAddress& writer,
                         const ReadRequest& request) {
  ReplicaLog& log = core_.log;
  const BlockRange blocks = request.blocks;
  const bool is_data = request.kind == ReadKind::kData;
  if (blocks.count == 0 || !blocks.IsWithin(core_.GetBlockCount()) ||
      (is_data && blocks.count > kMaxReadBlocks)) {
    writer.Fail({ErrorCode::kCorruption, "a read is empty, too large or out of range"});
    return;
  }
  follower.Commit(request.commit_seq);
  if (!core_.CanServeData() || log.GetCommitSeq() < request.commit_seq ||
      reading_block_count_ >= kMaxReadingBlocks || writer.IsCongested() ||
      !repairer_.GetHoleAuditor().AdmitClientRead(blocks.first, blocks.GetEnd())) {
    writer.Send(DataReply{.read_id = request.read_id});
    return;
  }
  if (!is_data) {
    reading_block_count_ += kAllocationReadCost;
    log.ListAllocatedBlocks(
        blocks.first, blocks.GetEnd(),
        lifetime_.Guard([this, writer, read_id = request.read_id,
                         charge = ReadCharge(*writer.link, size_t{kAllocationReadCost} *
                                                               kBlockSize)](BlockList list) {
          reading_block_count_ -= kAllocationReadCost;
          writer.Send(AllocationReply{read_id, std::move(list)});
        }));
    return;
  }
  reading_block_count_ += blocks.count;
  ++activity_.started_read_count;
  activity_.transferred_block_count += blocks.count;
  if (blocks.count < kBulkBlocks) log.RecordSmallRequest();
  log.Read({&blocks, 1},
           lifetime_.Guard([this, writer, blocks, read_id = request.read_id,
                            charge = ReadCharge(*writer.link, size_t{blocks.count} * kBlockSize),
                            start_time = core_.context.GetBackground().GetArrivalTime()](
                               BlockData data) mutable {
             core_.context.GetBackground().RecordRequest(start_time);
             ++activity_.completed_read_count;
             core_.context.GetClientReads().Record(blocks.count * kBlockSize,
                                                   core_.loop.GetTime() - start_time);
             repairer_.AddDamagedBlocks({&blocks, 1}, data);
             DataReply reply{read_id, std::move(data)};
             if (!reply.data.damaged_indexes.empty()) {
               tasks_.Spawn(SendDamagedData(writer, std::move(reply), std::move(charge)));
               return;
             }
             reading_block_count_ -= blocks.count;
             writer.Send(reply);
           }));
}

// A writer fails a read that every voter reports as damaged. A device that fails every read says
// nothing about the block, so the reply is then empty, which makes the writer ask again.
Task<> ReadService::SendDamagedData(ReplyAddress writer, DataReply reply, ReadCharge /*charge*/) {
  const bool is_readable = co_await core_.context.GetStore().IsDeviceReadable();
  reading_block_count_ -= reply.data.checksums.size();
  if (!is_readable) reply.data = {};
  writer.Send(reply);
}

}  // namespace walbd
