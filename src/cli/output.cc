#include "cli/output.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "config/files.h"

namespace walbd {
namespace {

struct OutputState {
  bool is_json = false;
  bool has_result = false;
  std::FILE* result_stream = stdout;
};

OutputState& GetOutputState() {
  static OutputState state;
  return state;
}

}  // namespace

bool IsJsonOutput() { return GetOutputState().is_json; }

void PrintResult(const Json& json, std::string_view text) {
  IsJsonOutput() ? PrintJson(json) : fmt::print("{}", text);
}

void PrintJson(const Json& json) { fmt::print(GetResultStream(), "{}\n", FormatJson(json, 2)); }

std::FILE* GetResultStream() {
  GetOutputState().has_result = true;
  return GetOutputState().result_stream;
}

std::string FormatJson(const Json& json, int indent) {
  // A path in an error message need not be UTF-8.
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

void SelectJsonOutput() { GetOutputState().is_json = true; }

Status BeginOutput() {
  if (!IsJsonOutput()) return {};
  std::FILE* stream = ::fdopen(::fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1), "w");
  if (stream == nullptr || ::dup2(STDERR_FILENO, STDOUT_FILENO) < 0) {
    return MakeFileError("write", "stdout");
  }
  std::setvbuf(stdout, nullptr, _IONBF, 0);  // Keeps its order with stderr.
  GetOutputState().result_stream = stream;
  return {};
}

Status FinishOutput(Status status) {
  const OutputState& state = GetOutputState();
  if (status && state.is_json && !state.has_result) std::fputs("{}\n", state.result_stream);
  if (std::fflush(state.result_stream) != 0 && status) return MakeFileError("write", "stdout");
  return status;
}

}  // namespace walbd
