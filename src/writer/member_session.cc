#include "writer/member_session.h"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/snapshot_messages.h"
#include "protocol/validation.h"

namespace walbd {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 500ms;

bool IsValidPromise(const AttachReply& reply, uint64_t epoch) {
  if (!IsValidHistory(GetFullHistory(reply)) || reply.last_position.seq > kMaxLogCounter ||
      reply.last_position.epoch > epoch || reply.ownership.epoch > epoch) {
    return false;
  }
  if (reply.is_resyncing) return true;
  if (reply.epochs.empty()) return reply.last_position == LogPosition();
  return reply.epochs.back().epoch == reply.last_position.epoch &&
         reply.epochs.back().first_seq <= reply.last_position.seq;
}

}  // namespace

MemberSession::MemberSession(StoreClient& client, Member member, size_t index, Handler& handler)
    : client_(client),
      member_(std::move(member)),
      index_(index),
      handler_(handler),
      retry_delay_(kMinRetryDelay, kMaxRetryDelay),
      retry_timer_(client.GetLoop(), [this] { SendAttach(); }) {}

MemberSession::~MemberSession() { Detach(sent_marks_); }

std::string MemberSession::Describe() const {
  static constexpr std::array kStateNames = {"idle",        "unreachable", "asked to promise",
                                             "rejected",    "promised",    "matching its log",
                                             "catching up", "streaming"};
  static constexpr std::array kReasonNames = {
      "stale epoch", "stale layout", "owned",    "unknown replica",
      "suspect",     "no space",     "diverged", "invalid layout signature",
      "not granted"};
  std::string text =
      fmt::format("{} {}", member_.store.address, kStateNames.at(std::to_underlying(state_)));
  if (state_ == State::kUnreachable) text += fmt::format(" ({})", connection_error_);
  if (state_ == State::kRejected) {
    text += fmt::format(" ({})", kReasonNames.at(std::to_underlying(rejection_.reason)));
  }
  if (state_ == State::kPromised && promise_.is_unverified) text += " (unverified disk)";
  if (IsFollowing()) {
    text += fmt::format(" at seq {}{}", progress_.durable_seq,
                        progress_.is_resyncing ? " (resyncing)" : "");
  }
  return text;
}

void MemberSession::ChangeLayout(const Member& member, size_t index) {
  if (member.store != member_.store) {
    Detach(sent_marks_);
    // Without a promise, the position is from a witness, which applies only to the earlier address.
    if (promise_.run_id == 0) committed_ = {};
  }
  member_ = member;
  index_ = index;
}

void MemberSession::Attach(AttachRequest request) {
  request.request_id = request_.request_id;
  request.replica_id = member_.replica_id;
  request_ = std::move(request);
  retry_delay_.Reset();
  SendAttach();
}

void MemberSession::SendAttach() {
  retry_timer_.Stop();
  if (!exchange_) {
    exchange_ = std::make_unique<Exchange>(
        client_, member_.store, static_cast<Exchange::Handler&>(*this), member_.replica_id);
  }
  ++request_.request_id;
  request_.acknowledged = acknowledged_;
  request_.acknowledged_run_id = promise_.run_id;
  request_.receipt = receipt_;
  request_.committed = committed_;
  request_time_ = client_.GetLoop().GetTime();
  if (state_ == State::kIdle) answer_change_time_ = request_time_;
  state_ = State::kRequested;
  exchange_->Send(request_);
}

void MemberSession::SetAnswered(bool has_answered) {
  if (std::exchange(has_answered_, has_answered) != has_answered) {
    answer_change_time_ = client_.GetLoop().GetTime();
  }
}

void MemberSession::ScheduleRetry() { retry_timer_.Start(retry_delay_.TakeDelay()); }

void MemberSession::RecordSentMarks(const LogMarks& marks) {
  sent_marks_ = marks;
  marks_time_ = client_.GetLoop().GetTime();
}

void MemberSession::SetAttachLayout(const VolumeLayout& layout) {
  const bool has_new_request = layout.settings.snapshots.request_generation >
                               request_.layout.settings.snapshots.request_generation;
  request_.layout = layout;
  if (has_new_request && exchange_) exchange_->Send(WriterLayout{layout});
}

void MemberSession::Detach(const LogMarks& marks) {
  // The marks apply only to a log that is matched with this writer's current one.
  if (exchange_) exchange_->Send(DetachRequest{.marks = IsFollowing() ? marks : sent_marks_});
  exchange_.reset();
  retry_timer_.Stop();
  SetAnswered(false);
  state_ = State::kIdle;
}

void MemberSession::Follow(const FollowRequest& request) {
  WALBD_CHECK(state_ == State::kPromised);
  state_ = State::kMatching;
  space_grants_ = {};
  last_resent_seq_ = request.last_resent_seq;
  RecordSentMarks(request.marks);
  exchange_->Send(request);
}

bool MemberSession::SendEntries(LogWindow& window, const LogMarks& marks) {
  if (!IsFollowing()) return false;
  const uint64_t durable_seq = progress_.durable_seq;
  if (durable_seq + 1 < window.GetFirstSeq()) {
    if (state_ == State::kStreaming) {
      // The entries that it lacks are in flight. A replay would transfer them a second time.
      if (sent_seq_ + 1 >= window.GetFirstSeq()) return false;
      client_.GetLoop().CountEvent("writer.member_left_window");
      state_ = State::kCatchingUp;
      is_catch_up_current_ = false;
    }
    return !is_catch_up_current_;
  }
  if (state_ == State::kCatchingUp) {
    if (durable_seq < replay_end_seq_) return false;  // The replay has requested them.
    sent_seq_ = durable_seq;
  }
  state_ = State::kStreaming;
  sent_seq_ = std::max(sent_seq_, durable_seq);
  if (sent_seq_ >= window.GetLastSeq()) return false;
  uint64_t in_flight_cost = window.GetCost(durable_seq, sent_seq_);
  while (sent_seq_ < window.GetLastSeq() && in_flight_cost < progress_.window_blocks) {
    AppendRequest& request = window.GetRequest(++sent_seq_);
    request.marks = marks;
    RecordSentMarks(marks);
    exchange_->Send(request);
    in_flight_cost += request.entry.GetCost();
  }
  in_flight_cost_ = in_flight_cost;
  return false;
}

void MemberSession::SendCatchUp(const CatchUpRequest& request) {
  is_catch_up_current_ = true;
  replay_end_seq_ = request.through_seq;
  RecordSentMarks(request.marks);
  exchange_->Send(request);
}

void MemberSession::SendMarks(const LogMarks& marks, uint64_t confirmation_round) {
  RecordSentMarks(marks);
  exchange_->Send(MarkRequest{.marks = marks, .confirmation_round = confirmation_round});
}

// Replies arrive in order, so whatever follows the AttachReply to the current request belongs to
// the current epoch. Anything before it is left over from an earlier one.
void MemberSession::OnMessage(Message& message) {
  if (const auto* progress = std::get_if<Progress>(&message)) {
    if (state_ >= State::kMatching) OnProgress(*progress);
  } else if (std::holds_alternative<DataReply>(message) ||
             std::holds_alternative<AllocationReply>(message)) {
    if (IsFollowing()) handler_.OnReadReply(*this, message);
  } else if (auto* promise = std::get_if<AttachReply>(&message)) {
    if (promise->request_id == request_.request_id && state_ == State::kRequested) {
      OnPromise(*promise);
    }
  } else if (auto* rejection = std::get_if<Rejection>(&message)) {
    if (rejection->request_id == request_.request_id) OnRejection(*rejection);
  } else if (const auto* space_reply = std::get_if<SpaceReply>(&message)) {
    if (!IsFollowing()) return;
    space_grants_.RecordReply(*space_reply);
    handler_.OnProgress(*this);
  } else if (const auto* receipt = std::get_if<ProgressReceipt>(&message)) {
    receipt_ = *receipt;
  } else if (const auto* update = std::get_if<GetLayoutReply>(&message)) {
    if (state_ >= State::kMatching) handler_.OnSettingsChanged(update->layout);
  } else {
    const auto* reply = std::get_if<ErrorReply>(&message);
    Disconnect(reply != nullptr ? reply->error : Error{ErrorCode::kCorruption, "unexpected reply"});
  }
}

void MemberSession::OnProgress(const Progress& progress) {
  if (progress.durable_seq > kMaxLogCounter) {
    Disconnect({ErrorCode::kCorruption, "malformed progress report"});
    return;
  }
  if (state_ == State::kMatching) {
    state_ = State::kCatchingUp;
    retry_delay_.Reset();
    InvalidateCatchUp();
  } else if (progress.durable_seq > progress_.durable_seq) {
    acknowledged_entry_count_ += progress.durable_seq - progress_.durable_seq;
    is_catch_up_current_ = false;
  }
  progress_ = progress;
  if (!progress.is_resyncing) acknowledged_.seq = progress.durable_seq;
  handler_.OnProgress(*this);
}

void MemberSession::OnPromise(AttachReply& reply) {
  if (request_.epoch == 0 || !IsValidPromise(reply, request_.epoch)) {
    Disconnect({ErrorCode::kCorruption, "malformed promise"});
    return;
  }
  if (acknowledged_.epoch != request_.epoch) acknowledged_ = {.epoch = request_.epoch, .seq = 0};
  promise_ = std::move(reply);
  promise_latency_ = client_.GetLoop().GetTime() - request_time_;
  SetAnswered(true);
  state_ = State::kPromised;
  handler_.OnAttachEvent(*this);
}

void MemberSession::OnRejection(Rejection& rejection) {
  if (rejection.promised_epoch >= kMaxLogCounter) {
    Disconnect({ErrorCode::kCorruption, "malformed rejection"});
    return;
  }
  rejection_ = std::move(rejection);
  SetAnswered(true);
  state_ = State::kRejected;
  if (rejection_.reason != RejectionReason::kStaleEpoch) ScheduleRetry();
  handler_.OnAttachEvent(*this);
}

void MemberSession::Disconnect(const Error& error) {
  connection_error_ = error.message;
  Detach(sent_marks_);
  state_ = State::kUnreachable;
  ScheduleRetry();
  handler_.OnAttachEvent(*this);
}

}  // namespace walbd
