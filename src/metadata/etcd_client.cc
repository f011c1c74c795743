#include "metadata/etcd_client.h"

#include <absl/strings/ascii.h>

#include <utility>

#include "io/concurrency.h"
#include "metadata/protobuf.h"

namespace walbd {
namespace {

using Resend = EtcdTransport::Resend;

// The field numbers of etcd's rpc.proto and kv.proto.
namespace field {
constexpr uint32_t kHeader = 1;  // Of every response.
constexpr uint32_t kHeaderRevision = 3;
constexpr uint32_t kKey = 1;  // Of KeyValue, and of the range, put, delete and watch requests.
constexpr uint32_t kRangeEnd = 2;
constexpr uint32_t kRangeLimit = 3;
constexpr uint32_t kRangeRevision = 4;
constexpr uint32_t kRangeEntries = 2;
constexpr uint32_t kRangeHasMore = 3;
constexpr uint32_t kEntryModRevision = 3;
constexpr uint32_t kEntryValue = 5;
constexpr uint32_t kTxnCompare = 1;
constexpr uint32_t kTxnSuccess = 2;
constexpr uint32_t kTxnSucceeded = 2;
constexpr uint32_t kTxnResponses = 3;
constexpr uint32_t kCompareResult = 1;
constexpr uint32_t kCompareTarget = 2;
constexpr uint32_t kCompareKey = 3;
constexpr uint32_t kCompareModRevision = 6;
constexpr uint32_t kCompareRangeEnd = 64;
constexpr uint32_t kOperationRange = 1;  // Also of its response.
constexpr uint32_t kOperationPut = 2;
constexpr uint32_t kOperationDelete = 3;
constexpr uint32_t kPutValue = 2;
constexpr uint32_t kPutLease = 3;
constexpr uint32_t kGrantTimeToLive = 1;
constexpr uint32_t kLeaseRequestId = 1;
constexpr uint32_t kLeaseReplyId = 2;
constexpr uint32_t kLeaseReplyTimeToLive = 3;
constexpr uint32_t kStatusErrors = 8;
constexpr uint32_t kWatchCreate = 1;
constexpr uint32_t kWatchStartRevision = 3;
constexpr uint32_t kWatchCanceled = 4;
constexpr uint32_t kWatchCompactRevision = 5;
constexpr uint32_t kWatchCancelReason = 6;
constexpr uint32_t kWatchEvents = 11;
constexpr uint32_t kEventIsDelete = 1;
constexpr uint32_t kEventEntry = 2;
}  // namespace field

constexpr int64_t kCompareTargetMod = 2;
constexpr int64_t kCompareResultLess = 2;

template <typename T>
using ReplyParser = Result<T> (*)(const ProtobufView&);

template <typename T>
Result<T> ParseReply(std::string_view bytes, ReplyParser<T> parse) {
  try {
    return parse(ProtobufView(bytes));
  } catch (const protozero::exception& error) {
    return MakeError(ErrorCode::kUnavailable, "malformed reply from etcd: {}", error.what());
  }
}

Revision ParseRevision(const ProtobufView& reply) {
  return reply.GetMessage(field::kHeader).GetInteger(field::kHeaderRevision);
}

KeyValue ParseKeyValue(const ProtobufView& entry) {
  return {std::string(entry.GetBytes(field::kKey)), std::string(entry.GetBytes(field::kEntryValue)),
          entry.GetInteger(field::kEntryModRevision)};
}

Result<RangePage> ParseRangeReply(const ProtobufView& reply) {
  RangePage page{.has_more = reply.GetInteger(field::kRangeHasMore) != 0,
                 .revision = ParseRevision(reply)};
  for (const ProtobufView& entry : reply.GetMessages(field::kRangeEntries)) {
    page.entries.push_back(ParseKeyValue(entry));
  }
  return page;
}

Result<Revision> ParseTransactionReply(const ProtobufView& reply) {
  if (reply.GetInteger(field::kTxnSucceeded) != 0) return ParseRevision(reply);
  return MakeError(ErrorCode::kConflict, "a compared key has changed");
}

// An absent key is an empty entry.
Result<std::vector<KeyValue>> ParseKeysReply(const ProtobufView& reply) {
  std::vector<KeyValue> entries;
  for (const ProtobufView& response : reply.GetMessages(field::kTxnResponses)) {
    entries.push_back(ParseKeyValue(
        response.GetMessage(field::kOperationRange).GetMessage(field::kRangeEntries)));
  }
  return entries;
}

Result<LeaseId> ParseGrantReply(const ProtobufView& reply) {
  if (const LeaseId lease_id = reply.GetInteger(field::kLeaseReplyId)) return lease_id;
  return MakeError(ErrorCode::kUnavailable, "etcd granted no lease");
}

Status ParseRenewalReply(const ProtobufView& reply) {
  if (reply.GetInteger(field::kLeaseReplyTimeToLive) > 0) return {};
  return MakeError(ErrorCode::kNotFound, "the lease has ended");
}

// The errors also include a missing leader.
Result<std::vector<std::string>> ParseAlarms(const ProtobufView& reply) {
  std::vector<std::string> alarms;
  for (const std::string& error : reply.GetStrings(field::kStatusErrors)) {
    if (error.contains("alarm")) alarms.emplace_back(absl::StripAsciiWhitespace(error));
  }
  return alarms;
}

Status IgnoreReply(const ProtobufView& /*reply*/) { return {}; }

struct WatchReply {
  Revision revision = 0;
  std::vector<WatchEvent> events;
};

Result<WatchReply> ParseWatchReply(const ProtobufView& reply) {
  if (const Revision revision = reply.GetInteger(field::kWatchCompactRevision)) {
    return MakeError(ErrorCode::kUnavailable, "the history is compacted up to revision {}",
                     revision);
  }
  if (reply.GetInteger(field::kWatchCanceled) != 0) {
    return MakeError(ErrorCode::kUnavailable, "the watch was canceled: {}",
                     reply.GetBytes(field::kWatchCancelReason));
  }
  WatchReply parsed{.revision = ParseRevision(reply)};
  for (const ProtobufView& event : reply.GetMessages(field::kWatchEvents)) {
    KeyValue entry = ParseKeyValue(event.GetMessage(field::kEventEntry));
    WatchEvent& added = parsed.events.emplace_back(std::move(entry.key));
    added.revision = entry.revision;
    if (event.GetInteger(field::kEventIsDelete) == 0) added.value = std::move(entry.value);
  }
  return parsed;
}

ProtobufBuilder FormatComparison(const Comparison& comparison) {
  ProtobufBuilder message;
  message.AddInteger(field::kCompareTarget, kCompareTargetMod)
      .AddBytes(field::kCompareKey, comparison.key);
  if (!comparison.is_prefix)
    return message.AddInteger(field::kCompareModRevision, comparison.revision);
  return message.AddInteger(field::kCompareResult, kCompareResultLess)
      .AddInteger(field::kCompareModRevision, comparison.revision + 1)
      .AddBytes(field::kCompareRangeEnd, GetPrefixEnd(comparison.key));
}

ProtobufBuilder FormatTransaction(const Transaction& transaction) {
  ProtobufBuilder request;
  for (const Comparison& comparison : transaction.comparisons) {
    request.AddMessage(field::kTxnCompare, FormatComparison(comparison));
  }
  for (const Mutation& mutation : transaction.mutations) {
    ProtobufBuilder operation;
    operation.AddBytes(field::kKey, mutation.key);
    if (mutation.value) {
      operation.AddBytes(field::kPutValue, *mutation.value)
          .AddInteger(field::kPutLease, mutation.lease_id);
    }
    const uint32_t kind = mutation.value ? field::kOperationPut : field::kOperationDelete;
    request.AddMessage(field::kTxnSuccess, ProtobufBuilder().AddMessage(kind, operation));
  }
  return request;
}

class EtcdClient final : public KeyValueStore {
 public:
  explicit EtcdClient(std::unique_ptr<EtcdTransport> transport)
      : transport_(std::move(transport)) {}

  EventLoop& GetLoop() const override { return transport_->GetLoop(); }

  Task<Result<RangePage>> ReadRange(RangeRequest request) override {
    ProtobufBuilder body;
    body.AddBytes(field::kKey, request.begin_key)
        .AddBytes(field::kRangeEnd, request.end_key)
        .AddInteger(field::kRangeLimit, static_cast<int64_t>(request.max_entry_count))
        .AddInteger(field::kRangeRevision, request.revision);
    return Call("KV/Range", body.Build(), ParseRangeReply, Resend::kAlways);
  }

  Task<Result<std::vector<KeyValue>>> ReadKeys(std::vector<std::string> keys) override {
    ProtobufBuilder request;
    for (const std::string& key : keys) {
      const ProtobufBuilder range = ProtobufBuilder().AddBytes(field::kKey, key);
      request.AddMessage(field::kTxnSuccess,
                         ProtobufBuilder().AddMessage(field::kOperationRange, range));
    }
    auto call = Call("KV/Txn", request.Build(), ParseKeysReply, Resend::kAlways);
    Result<std::vector<KeyValue>> entries = co_await std::move(call);
    if (!entries) co_return entries;
    if (entries->size() != keys.size()) {
      co_return MakeError(ErrorCode::kUnavailable, "etcd answered {} of {} reads", entries->size(),
                          keys.size());
    }
    for (size_t index = 0; index < keys.size(); ++index) {
      (*entries)[index].key = std::move(keys[index]);
    }
    co_return entries;
  }

  Task<Result<Revision>> Commit(Transaction transaction) override {
    return Call("KV/Txn", FormatTransaction(transaction).Build(), ParseTransactionReply,
                Resend::kIfUnprocessed);
  }

  Task<Result<LeaseId>> GrantLease(Duration time_to_live) override {
    return Call("Lease/LeaseGrant",
                ProtobufBuilder().AddInteger(field::kGrantTimeToLive, time_to_live / 1s).Build(),
                ParseGrantReply, Resend::kAlways);
  }

  Task<Status> RenewLease(LeaseId lease_id) override {
    return CallWithLease("Lease/LeaseKeepAlive", lease_id, ParseRenewalReply);
  }

  Task<Status> RevokeLease(LeaseId lease_id) override {
    return CallWithLease("Lease/LeaseRevoke", lease_id, IgnoreReply);
  }

  Task<Result<std::vector<std::string>>> ListAlarms() override {
    return Call("Maintenance/Status", "", ParseAlarms, Resend::kAlways);
  }

  Task<Error> Watch(std::string prefix, Revision after_revision, WatchHandler on_event) override {
    ProtobufBuilder creation;
    creation.AddBytes(field::kKey, prefix)
        .AddBytes(field::kRangeEnd, GetPrefixEnd(prefix))
        .AddInteger(field::kWatchStartRevision, after_revision + 1);
    const auto on_message = [&](const std::string& message) -> Status {
      const Result<WatchReply> reply = ParseReply(message, ParseWatchReply);
      if (!reply) return std::unexpected(reply.error());
      // etcd accepts a watch from a future revision, as after a restore from a snapshot.
      if (reply->revision < after_revision) {
        return MakeError(ErrorCode::kUnavailable, "its revision went back");
      }
      for (const WatchEvent& event : reply->events) on_event(event);
      return {};
    };
    Task<Error> watch = transport_->CallStreaming(
        "Watch/Watch", ProtobufBuilder().AddMessage(field::kWatchCreate, creation).Build(),
        on_message);
    co_return co_await std::move(watch);
  }

 private:
  template <typename T>
  Task<Result<T>> Call(const char* method, std::string request, ReplyParser<T> parse,
                       Resend resend) {
    Task<Result<std::string>> call = transport_->Call(method, std::move(request), resend);
    const Result<std::string> reply = co_await std::move(call);
    if (!reply) co_return std::unexpected(reply.error());
    co_return ParseReply(*reply, parse);
  }

  Task<Status> CallWithLease(const char* method, LeaseId lease_id, ReplyParser<void> parse) {
    return Call(method, ProtobufBuilder().AddInteger(field::kLeaseRequestId, lease_id).Build(),
                parse, Resend::kAlways);
  }

  std::unique_ptr<EtcdTransport> transport_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> CreateEtcdClient(EventLoop& loop,
                                                        const EtcdOptions& options) {
  Result<std::unique_ptr<EtcdTransport>> transport = EtcdTransport::Create(loop, options);
  if (!transport) return std::unexpected(transport.error());
  return std::make_unique<EtcdClient>(std::move(*transport));
}

}  // namespace walbd
