// The half of Connection that completes requests and sends their replies.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "gateway/nbd/connection.h"

namespace walbd::nbd {

std::optional<Connection::Request> Connection::FinishRequest(size_t index) {
  const Request request = RemoveRequest(index);
  if (IsClosed()) return std::nullopt;
  if (state_ != State::kReceiving) pause_timer_.StartOrKeepEarlier(Duration::zero());
  return request;
}

void Connection::OnReadDone(size_t index, Result<BufferList> data) {
  if (!data || multi_entry_writes_.IsEmpty()) return ReplyToRead(index, std::move(data));
  std::vector<size_t> write_indexes =
      multi_entry_writes_.ListVisibleWrites(GetRequest(index).offset, *data);
  if (write_indexes.empty()) return ReplyToRead(index, std::move(data));
  GetLoop().CountEvent("nbd.read_reply_deferred");
  std::ranges::for_each(*data, &Buffer::Compact);
  deferred_reads_.push_back({index, std::move(*data), std::move(write_indexes)});
}

void Connection::ReplyToRead(size_t index, Result<BufferList> data) {
  const std::optional<Request> request = FinishRequest(index);
  if (!request) return;
  const bool is_first_part = !split_request_ || request->offset == split_request_->header.offset;
  if (data) {
    const uint32_t total_size = split_request_ ? split_request_->header.size : request->size;
    if (is_first_part && features_.has_structured_replies) {
      SendChunk(request->tag, ChunkType::kOffsetData, total_size, request->offset);
    } else if (is_first_part) {
      SendSimpleReply(request->tag, ReplyError::kNone);
    }
    SendData(std::move(*data), request->size);
  } else if (is_first_part) {
    FailRequest(request->tag, {ReplyError::kIo, std::move(data.error().message)});
  } else {
    spdlog::warn("closing an NBD connection: a read failed after its reply had started: {}",
                 data.error().message);
    return Close();
  }
  OnPartDone();
}

void Connection::OnWriteDone(size_t index, const Status& status) {
  if (multi_entry_writes_.IsEmpty()) return ReplyToWrite(index, status);
  multi_entry_writes_.Remove(index);
  ReplyToWrite(index, status);
  for (DeferredRead& read : std::exchange(deferred_reads_, {})) {
    std::erase(read.write_indexes, index);
    read.write_indexes.empty() ? ReplyToRead(read.index, std::move(read.data))
                               : deferred_reads_.push_back(std::move(read));
  }
}

void Connection::ReplyToWrite(size_t index, const Status& status) {
  const std::optional<Request> request = FinishRequest(index);
  if (!request) return;
  if (is_probe_needed_) GetOwner().OnConnectionStateChanged();  // See IsDraining.
  if (!status) {
    const bool is_read_only = status.error().code == ErrorCode::kReadOnly;
    FailRequest(request->tag,
                {is_read_only ? ReplyError::kPermission : ReplyError::kIo, status.error().message});
  } else if (!split_request_) {
    SendSimpleReply(request->tag, ReplyError::kNone);
  }
  OnPartDone();
}

void Connection::FailRequest(uint64_t cookie, Rejection rejection) {
  if (split_request_) {
    split_request_->rejection = std::move(rejection);
  } else {
    SendError(cookie, rejection.error, rejection.message);
  }
}

void Connection::ContinueBlockStatus(size_t index, size_t max_extent_count,
                                     std::vector<std::vector<AllocationExtent>> replies) {
  const size_t missing_count = features_.CountContexts() - replies.size();
  if (missing_count == 0 || IsClosed()) return ReplyToBlockStatus(index, replies);
  auto on_extents = [this, index, max_extent_count, replies = std::move(replies)](
                        Result<std::vector<AllocationExtent>> extents) mutable {
    if (!extents) {
      if (const std::optional<Request> request = FinishRequest(index))
        SendError(request->tag, ReplyError::kIo, extents.error().message);
      return;
    }
    WALBD_CHECK(!extents->empty());
    extents->resize(std::min(extents->size(), max_extent_count));
    replies.push_back(std::move(*extents));
    ContinueBlockStatus(index, max_extent_count, std::move(replies));
  };
  const Request& request = GetRequest(index);
  const std::vector<uint64_t>& base_ids = features_.base_snapshot_ids;
  missing_count > base_ids.size()
      ? GetVolume().GetAllocation(request.offset, request.size, std::move(on_extents))
      : GetVolume().GetChanges(base_ids[base_ids.size() - missing_count], request.offset,
                               request.size, std::move(on_extents));
}

void Connection::ReplyToBlockStatus(size_t index,
                                    const std::vector<std::vector<AllocationExtent>>& replies) {
  const std::optional<Request> request = FinishRequest(index);
  if (!request) return;
  uint32_t context_id = kAllocationContextId + (features_.has_allocation_context ? 0 : 1);
  for (const std::vector<AllocationExtent>& extents : replies) {
    const bool is_allocation = context_id == kAllocationContextId;
    const uint32_t hole_state = is_allocation ? kStateHole | kStateZero : 0;
    const uint32_t data_state = is_allocation ? 0 : kStateDirty;
    const uint16_t flags = &extents == &replies.back() ? kChunkDone : 0;
    const auto size =
        static_cast<uint32_t>(sizeof(context_id) + extents.size() * kExtentDescriptorSize);
    SendFields(*stream_, kStructuredReplyMagic, flags, ChunkType::kBlockStatus, request->tag, size,
               context_id++);
    for (const AllocationExtent& extent : extents) {
      SendFields(*stream_, static_cast<uint32_t>(extent.size),
                 extent.is_hole ? hole_state : data_state);
    }
  }
  SetUnsentBytes(stream_->GetQueuedBytes());
}

void Connection::SendData(BufferList data, size_t expected_size) {
  size_t total_size = 0;
  for (Buffer& buffer : data) {
    total_size += buffer.size();
    if (buffer.IsCompact() && buffer.size() >= kBlockSize) {
      stream_->Send(std::move(buffer));
    } else {
      std::copy_n(buffer.data(), buffer.size(), stream_->AllocateSendBytes(buffer.size()));
    }
  }
  WALBD_CHECK(total_size == expected_size);
  SetUnsentBytes(stream_->GetQueuedBytes());
}

void Connection::SendSimpleReply(uint64_t cookie, ReplyError error) {
  SendFields(*stream_, kSimpleReplyMagic, error, cookie);
}

void Connection::SendChunk(uint64_t cookie, ChunkType type, uint32_t trailing_size,
                           const auto&... fields) {
  SendFields(*stream_, kStructuredReplyMagic, kChunkDone, type, cookie,
             GetFieldsSize(fields...) + trailing_size, fields...);
}

void Connection::SendError(uint64_t cookie, ReplyError error, std::string_view message) {
  GetLoop().CountEvent("nbd.error_reply");
  if (!features_.has_structured_replies) {
    SendSimpleReply(cookie, error);
    return;
  }
  const std::string text = SanitizeMessage(message);
  SendChunk(cookie, ChunkType::kError, 0, error, static_cast<uint16_t>(text.size()), text);
}

}  // namespace walbd::nbd
