#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/task.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"

namespace walbd {

struct MemberCallTiming {
  Duration timeout{};  // Of the call to one member.
  StoreClient::TimeoutStart timeout_start = StoreClient::TimeoutStart::kRequest;
  std::optional<Duration> hedge_delay;  // If absent, the next member is asked only after an answer.
};

enum class ReplyUse : uint8_t { kMalformed, kPartial, kComplete };

// Sends one request to each of `members` in turn until a reply is complete, and to the next one too
// while a member is slow. One that fails or is overtaken moves to the end of `members`, which
// concurrent calls may share.
template <typename Request>
class MemberCalls {
 public:
  using ReplyHandler = std::function<ReplyUse(typename Request::Reply&)>;

  MemberCalls(StoreClient& client, std::vector<Member>& members, Request request,
              MemberCallTiming timing, ReplyHandler on_reply)
      : client_(client),
        members_(members),
        request_(std::move(request)),
        timing_(timing),
        on_reply_(std::move(on_reply)) {}

  // Succeeds if a reply was complete or no voter failed. Otherwise fails with kPermissionDenied
  // after two such refusals, or else kUnavailable.
  Task<Status> Run() {
    const std::vector<Member> sources = members_;
    if (sources.empty()) co_return MakeError(ErrorCode::kUnavailable, "no member is known");
    TaskGroup calls;
    size_t call_count = 0;
    while (!complete_index_ && (call_count < sources.size() || calls.GetTaskCount() > 0)) {
      if (call_count < sources.size()) calls.Spawn(Call(sources, call_count++));
      if (calls.GetTaskCount() > 0) co_await finished_.Wait(timing_.hedge_delay);
    }
    if (!complete_index_) co_return status_;
    for (size_t index = 0; index < *complete_index_; ++index) MoveToEnd(sources[index]);
    co_return Status();
  }

 private:
  Task<> Call(const std::vector<Member>& sources, size_t index) {
    const Member& source = sources[index];
    Request request = request_;
    request.replica_id = source.replica_id;
    auto reply = co_await client_.Call(source.store, std::move(request), timing_.timeout,
                                       timing_.timeout_start);
    finished_.NotifyAll();
    if (complete_index_) co_return;
    const ReplyUse use = reply ? on_reply_(*reply) : ReplyUse::kMalformed;
    if (use == ReplyUse::kComplete) complete_index_ = index;
    if (use != ReplyUse::kMalformed) co_return;
    MoveToEnd(source);
    if (source.role == MemberRole::kLearner) co_return;
    denial_count_ += !reply && reply.error().code == ErrorCode::kPermissionDenied;
    if (!status_ && status_.error().code == ErrorCode::kPermissionDenied) co_return;
    status_ = MakeError(denial_count_ > 1 ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                        "{}: {}", source.store.address,
                        reply ? "malformed reply" : reply.error().message);
  }

  void MoveToEnd(const Member& source) {
    std::ranges::stable_partition(members_, [&source](const Member& member) {
      return member.replica_id != source.replica_id;
    });
  }

  StoreClient& client_;
  std::vector<Member>& members_;
  const Request request_;
  const MemberCallTiming timing_;
  const ReplyHandler on_reply_;
  std::optional<size_t> complete_index_;
  size_t denial_count_ = 0;
  Status status_;
  Condition finished_{client_.GetLoop()};
};

// `status` is the result of a MemberCalls::Run that has had no usable reply.
inline Error GetMemberCallError(const Status& status) {
  return status ? Error{ErrorCode::kUnavailable, "the volume has no other voter"} : status.error();
}

}  // namespace walbd
