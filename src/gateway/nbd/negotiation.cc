#include "gateway/nbd/negotiation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "gateway/nbd/connection.h"
#include "gateway/nbd/meta_contexts.h"

namespace walbd::nbd {
namespace {

constexpr uint16_t kHandshakeFlags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
constexpr size_t kExportNamePaddingSize = 124;
constexpr AuthenticationOptions kAuthentication = {
    .is_server = true, .accepted_roles = {Role::kNbdClient, Role::kAdmin}, .protocol = "nbd"};

}  // namespace

Negotiation::Negotiation(EventLoop& loop, std::unique_ptr<Stream> stream, ExportProvider& provider,
                         Resumer& resumer, bool requires_tls, Callback<> on_finished)
    : loop_(loop),
      stream_(std::move(stream)),
      process_id_(stream_->GetPeerProcessId()),
      provider_(provider),
      resumer_(resumer),
      on_finished_(std::move(on_finished)),
      awaits_tls_(requires_tls),
      timeout_timer_(loop, [this] { OnTimeout(); }),
      finish_timer_(loop, [this] { Finish(); }) {
  stream_->SetHandler(this);
  SendFields(*stream_, kGreetingMagic, kOptionMagic, kHandshakeFlags);
  timeout_timer_.Start(kClientTimeout);
}

StreamHandler::Consumption Negotiation::OnReceive(const Buffer& data) {
  if (state_ != State::kReceiving) {
    // Pausing only now lets the stream report a client that closes while it waits for a reply.
    stream_->SetReceivePaused(true);
    return {};
  }
  return client_flags_ ? ReceiveOption(data) : ReceiveClientFlags(data);
}

void Negotiation::OnSendQueueEmpty() {
  if (state_ != State::kSendingReplies) return;
  if (option_ == Option::kAbort) {
    ScheduleFinish();
    return;
  }
  state_ = State::kReceiving;
  stream_->SetReceivePaused(false);
}

void Negotiation::OnClosed(const Error& error) {
  if (has_tls_) spdlog::info("an NBD client left during negotiation: {}", error.message);
  handle_.reset();
  tasks_.CancelAll();
  ScheduleFinish();
}

StreamHandler::Consumption Negotiation::ReceiveClientFlags(const Buffer& data) {
  if (data.size() < sizeof(uint32_t)) return {0, sizeof(uint32_t)};
  client_flags_ = FieldReader(data.span()).Read<uint32_t>();
  if ((*client_flags_ & ~uint32_t{kHandshakeFlags}) != 0) {
    Fail(fmt::format("unknown client flags {:#x}", *client_flags_));
  } else if (awaits_tls_ && !IsFixedNewstyle()) {
    Fail("this address requires TLS, which requires NBD_FLAG_C_FIXED_NEWSTYLE");
  }
  return {sizeof(uint32_t), kOptionHeaderSize};
}

StreamHandler::Consumption Negotiation::ReceiveOption(const Buffer& data) {
  if (data.size() < kOptionHeaderSize) return {0, kOptionHeaderSize};
  FieldReader reader(data.span());
  const auto magic = reader.Read<uint64_t>();
  option_ = reader.Read<Option>();
  const auto size = reader.Read<uint32_t>();
  if (magic != kOptionMagic) {
    Fail(fmt::format("option magic is {:#x}, expected {:#x}", magic, kOptionMagic));
    return {};
  }
  if (size > kMaxOptionSize) {
    Fail(fmt::format("an option of {} bytes exceeds the maximum of {}", size, kMaxOptionSize));
    return {};
  }
  if (data.size() < kOptionHeaderSize + size) return {0, kOptionHeaderSize + size};
  if (option_ == Option::kStartTls && size == 0 && !has_tls_ && IsFixedNewstyle()) {
    StartTls(data.size() - kOptionHeaderSize);
  } else {
    state_ = State::kHandlingOption;
    tasks_.Spawn(HandleOption(data.Slice(kOptionHeaderSize, size)));
  }
  return {kOptionHeaderSize + size, 0};
}

void Negotiation::StartTls(size_t unread_size) {
  if (unread_size != 0) {
    Fail(fmt::format("{} plaintext bytes follow NBD_OPT_STARTTLS", unread_size));
    return;
  }
  SendReply(OptionReply::kAck);
  stream_->Authenticate(kAuthentication);
  has_tls_ = true;
  awaits_tls_ = false;
  // What was negotiated in plaintext does not carry over.
  features_ = {};
  timeout_timer_.Start(kClientTimeout);
}

Task<> Negotiation::HandleOption(Buffer data) {
  if (awaits_tls_ && option_ != Option::kAbort && option_ != Option::kStartTls) {
    RefuseWithoutTls();
  } else {
    co_await DispatchOption(std::move(data));
  }
  if (handle_) ScheduleFinish();
  if (state_ == State::kFinished) co_return;
  state_ = State::kSendingReplies;
  if (!awaits_tls_) timeout_timer_.Start(kClientTimeout);
}

void Negotiation::RefuseWithoutTls() {
  constexpr std::string_view kReason = "this address requires TLS with a client certificate";
  if (option_ == Option::kExportName) {
    Fail(kReason);  // This option has no error reply.
  } else {
    SendError(OptionReply::kErrorTlsRequired, kReason);
  }
}

Task<> Negotiation::DispatchOption(Buffer data) {
  switch (option_) {
    case Option::kStartTls:
      if (IsFixedNewstyle()) {
        SendError(OptionReply::kErrorInvalid, "NBD_OPT_STARTTLS takes no data and is sent once");
      } else {
        SendError(OptionReply::kErrorPolicy, "NBD_OPT_STARTTLS requires NBD_FLAG_C_FIXED_NEWSTYLE");
      }
      break;
    case Option::kExportName:
      co_await HandleExportName(data);
      break;
    case Option::kAbort:
      SendReply(OptionReply::kAck);
      break;
    case Option::kList:
      co_await HandleList(data);
      break;
    case Option::kInfo:
    case Option::kGo:
      co_await HandleInfoOrGo(data);
      break;
    case Option::kStructuredReply:
      HandleStructuredReply(data);
      break;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      co_await HandleMetaContext(data);
      break;
    default:
      SendError(OptionReply::kErrorUnsupported,
                fmt::format("option {} is not supported", std::to_underlying(option_)));
  }
}

Task<> Negotiation::HandleExportName(Buffer data) {
  std::string name(FieldReader(data.span()).ReadBytes(data.size()));
  const Result<ExportInfo> info = co_await OpenExport(std::move(name));
  if (!info) {
    Fail(info.error().message);  // This option has no error reply.
    co_return;
  }
  const bool has_padding = (*client_flags_ & kHandshakeNoZeroes) == 0;
  SendFields(*stream_, info->size_bytes, GetTransmissionFlags(*info),
             std::string(has_padding ? kExportNamePaddingSize : 0, '\0'));
}

Task<> Negotiation::HandleList(Buffer data) {
  if (!data.empty()) {
    SendError(OptionReply::kErrorInvalid, "NBD_OPT_LIST takes no data");
    co_return;
  }
  const Result<std::vector<std::string>> names = co_await provider_.ListNames();
  if (!names) {
    SendProviderError(names.error());
    co_return;
  }
  for (const std::string& name : *names) {
    SendReply(OptionReply::kServer, static_cast<uint32_t>(name.size()), name);
  }
  SendReply(OptionReply::kAck);
}

Task<> Negotiation::HandleInfoOrGo(Buffer data) {
  FieldReader reader(data.span());
  const std::string name(reader.ReadString());
  // The reply is the same whatever information the client requests.
  reader.ReadBytes(reader.Read<uint16_t>() * sizeof(InfoType));
  if (!reader.IsComplete()) {
    SendError(OptionReply::kErrorInvalid, "the option's fields do not match its length");
    co_return;
  }
  Task<Result<ExportInfo>> get_info =
      option_ == Option::kGo ? OpenExport(name) : provider_.GetInfo({name, process_id_});
  const Result<ExportInfo> info = co_await get_info;
  if (!info) {
    SendProviderError(info.error());
    co_return;
  }
  SendReply(OptionReply::kInfo, InfoType::kExport, info->size_bytes, GetTransmissionFlags(*info));
  SendReply(OptionReply::kInfo, InfoType::kBlockSizes, uint32_t{1}, uint32_t{kBlockSize},
            uint32_t{kMaxRequestSize});
  SendReply(OptionReply::kAck);
}

void Negotiation::HandleStructuredReply(const Buffer& data) {
  if (!data.empty()) {
    SendError(OptionReply::kErrorInvalid, "NBD_OPT_STRUCTURED_REPLY takes no data");
    return;
  }
  features_.has_structured_replies = true;
  SendReply(OptionReply::kAck);
}

Task<> Negotiation::HandleMetaContext(Buffer data) {
  const bool is_list = option_ == Option::kListMetaContext;
  if (!is_list) features_ = {features_.has_structured_replies};
  FieldReader reader(data.span());
  const std::string name(reader.ReadString());
  const auto query_count = reader.Read<uint32_t>();
  std::vector<std::string_view> queries;
  while (queries.size() < query_count && !reader.HasOverrun())
    queries.push_back(reader.ReadString());
  if (!reader.IsComplete()) {
    SendError(OptionReply::kErrorInvalid, "the option's fields do not match its length");
    co_return;
  }
  if (!is_list && !features_.has_structured_replies) {
    SendError(OptionReply::kErrorInvalid, "metadata contexts require structured replies");
    co_return;
  }
  const std::string snapshot_name = ExportName::Parse(name).value_or(ExportName()).snapshot_name;
  Result<ExportInfo> info;
  if (!snapshot_name.empty()) {
    const ExportClient client{name, process_id_};
    info = co_await provider_.GetInfo(client);
  }
  if (!info) co_return SendProviderError(info.error());
  if (!is_list) context_export_name_ = name;
  for (const MetaContext& context :
       ListMetaContexts(info->layout.settings.snapshots, snapshot_name)) {
    const auto matches = [&](std::string_view query) {
      return MatchesQuery(context, query, is_list);
    };
    if (!(is_list && queries.empty()) && std::ranges::none_of(queries, matches)) continue;
    uint32_t context_id = 0;
    if (!is_list) {
      features_.has_allocation_context |= context.base_snapshot_id == 0;
      if (context.base_snapshot_id != 0)
        features_.base_snapshot_ids.push_back(context.base_snapshot_id);
      context_id = kAllocationContextId + features_.base_snapshot_ids.size();
    }
    SendReply(OptionReply::kMetaContext, context_id, context.name);
  }
  SendReply(OptionReply::kAck);
}

Task<Result<ExportInfo>> Negotiation::OpenExport(std::string name) {
  const ExportClient client{name, process_id_};
  co_await resumer_.WaitForSavedConnections(name);
  Result<std::unique_ptr<ExportHandle>> handle = co_await provider_.Open(client);
  if (!handle) {
    const std::optional<FencedExport> fenced = provider_.AdmitFencedVm(client);
    if (!fenced) co_return std::unexpected(std::move(handle.error()));
    state_ = State::kFinished;
    timeout_timer_.Stop();
    fenced_responder_.emplace(*stream_, features_, fenced->fails_requests,
                              [this, client](Disconnection disconnection) {
                                if (disconnection == Disconnection::kUnplugged)
                                  provider_.OnDisconnected(client, disconnection);
                                ScheduleFinish();
                              });
    co_return fenced->info;
  }
  if (context_export_name_ != name) features_ = {features_.has_structured_replies};
  export_name_ = std::move(name);
  handle_ = std::move(*handle);
  co_return handle_->GetInfo();
}

uint16_t Negotiation::GetTransmissionFlags(const ExportInfo& info) const {
  return kExportHasFlags | kExportSendFlush | kExportSendFua | kExportSendTrim |
         kExportSendWriteZeroes | kExportSendCache | kExportSendFastZero |
         (info.has_single_connection ? 0 : kExportCanMultiConn) |
         (info.is_read_only ? kExportReadOnly : 0) |
         (features_.has_structured_replies ? kExportSendDontFragment : 0);
}

void Negotiation::SendReply(OptionReply type, const auto&... fields) {
  SendFields(*stream_, kOptionReplyMagic, option_, type, GetFieldsSize(fields...), fields...);
}

void Negotiation::SendError(OptionReply type, std::string_view message) {
  SendReply(type, SanitizeMessage(message));
}

void Negotiation::SendProviderError(const Error& error) {
  // Some clients do not show the message of an error reply.
  spdlog::info("refusing an NBD client: {}", SanitizeMessage(error.message));
  SendError(IsRefusal(error) ? OptionReply::kErrorPolicy : OptionReply::kErrorUnknown,
            error.message);
}

void Negotiation::OnTimeout() {
  if (state_ == State::kHandlingOption && !stream_->HasPeerClosed()) {
    timeout_timer_.Start(kClientTimeout);
    return;
  }
  tasks_.CancelAll();
  Fail(fmt::format("no progress in negotiation for {} s", kClientTimeout / 1s));
}

void Negotiation::Fail(std::string_view reason) {
  loop_.CountEvent("nbd.negotiation_failed");
  spdlog::warn("closing an NBD connection: {}", SanitizeMessage(reason));
  ScheduleFinish();
}

void Negotiation::ScheduleFinish() {
  state_ = State::kFinished;
  stream_->SetReceivePaused(true);
  timeout_timer_.Stop();
  finish_timer_.Defer();
}

void Negotiation::Finish() {
  if (handle_) {
    handle_->Serve(std::move(stream_), [name = export_name_, features = features_](
                                           const ExportConnection::Context& context,
                                           std::unique_ptr<Stream> stream) {
      return std::make_unique<Connection>(context, std::move(stream), name, features);
    });
  }
  std::exchange(on_finished_, nullptr)();
}

}  // namespace walbd::nbd
