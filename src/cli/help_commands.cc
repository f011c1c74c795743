#include <absl/strings/str_replace.h>

#include <memory>

#include "cli/cluster_client.h"
#include "cli/commands.h"
#include "cli/completion.h"
#include "cli/reference.h"
#include "metadata/catalog.h"

namespace walbd {
namespace {

// The only line of `walbd complete` when the shell should complete a path.
constexpr std::string_view kPathMarker = ":path";

// The timeouts bound the wait for an etcd that does not answer.
constexpr std::string_view kBashScript = R"script(# shellcheck shell=bash
_walbd() {
  mapfile -t COMPREPLY < <(timeout 3 "${1/#\~/$HOME}" complete -- \
    "${COMP_WORDS[@]:1:COMP_CWORD-1}" "$2" 2>/dev/null)
  if [[ ${COMPREPLY[0]-} == :path ]]; then
    COMPREPLY=()
    compopt -o default
  fi
}
complete -F _walbd walbd
)script";

constexpr std::string_view kZshScript = R"script(#compdef walbd
_walbd() {
  local -a candidates
  candidates=(${(f)"$(timeout 3 ${~words[1]} complete -- "${(@Q)words[2,CURRENT-1]}" "$PREFIX" \
    2>/dev/null)"})
  if [[ $candidates[1] == :path ]]; then _files; else compadd -a candidates; fi
}
if [[ $funcstack[1] == _walbd ]]; then _walbd "$@"; else compdef _walbd walbd; fi
)script";

template <typename Record>
Status AppendNames(const Result<std::vector<Record>>& records, auto get_name,
                   std::vector<std::string>& names) {
  if (!records) return std::unexpected(records.error());
  for (const Record& record : *records) names.push_back(get_name(record));
  return {};
}

Status AppendClusterNames(const CommandLine& command_line, Completion& completion) {
  const Result<Config> config = completion.config_path.empty() ? command_line.LoadSelectedConfig()
                                                               : LoadConfig(completion.config_path);
  if (!config) return std::unexpected(config.error());
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(*config);
  if (!client) return std::unexpected(client.error());
  UringLoop& loop = (*client)->GetLoop();
  Catalog catalog((*client)->GetAccess().metadata);
  if (completion.value_kind == ValueKind::kVolume) {
    return AppendNames(
        loop.RunTask(catalog.ListVolumes()),
        [](const VolumeRecord& volume) { return volume.layout.name; }, completion.words);
  }
  const auto get_name = [](const auto& registered) { return registered.record.name; };
  return completion.value_kind == ValueKind::kNode
             ? AppendNames(loop.RunTask(catalog.ListNodes()), get_name, completion.words)
             : AppendNames(loop.RunTask(catalog.ListGateways()), get_name, completion.words);
}

Status PrintCandidates(CommandLine& command_line, const std::vector<std::string>& words) {
  Completion completion = FindCompletion(command_line.GetRoot(), words);
  if (completion.value_kind == ValueKind::kPath) {
    fmt::print("{}\n", kPathMarker);
    return {};
  }
  if (completion.value_kind != ValueKind::kOther) {
    if (Status listed = AppendClusterNames(command_line, completion); !listed) return listed;
  }
  for (const std::string& word : completion.words) {
    if (word.starts_with(words.back())) fmt::print("{}\n", word);
  }
  return {};
}

std::string EscapeRoff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", " "}});
}

void PrintManualEntry(const CLI::App& command, const std::string& path) {
  fmt::print(".SS \"{}\"\n{}.\n", EscapeRoff(path), EscapeRoff(command.get_description()));
  const HelpFormatter formatter;
  for (const CLI::Option* option : command.get_options()) {
    const bool is_common = option->check_lname("help") || option->check_lname("config");
    if (option->get_group().empty() || (is_common && command.get_parent() != nullptr)) continue;
    fmt::print(".TP\n\\fB{}\\fR{}\n{}.\n",
               EscapeRoff(formatter.make_option_name(option, option->get_positional())),
               EscapeRoff(formatter.make_option_opts(option)),
               EscapeRoff(option->get_description()));
  }
  for (const CLI::App* subcommand : command.get_subcommands({})) {
    if (subcommand->get_group().empty()) continue;
    PrintManualEntry(*subcommand, path + " " + subcommand->get_name());
  }
}

void PrintManualPage(const CLI::App& root) {
  fmt::print(R"(.TH WALBD 1 "" "walbd {}"
.SH NAME
walbd \- replicated block storage for virtual machines
.SH SYNOPSIS
.B walbd
[\fB\-\-config\fR \fIFILE\fR] \fICOMMAND\fR [\fIARGUMENT\fR]...
.SH COMMANDS
)",
             WALBD_VERSION);
  PrintManualEntry(root, "walbd");
  fmt::print(R"(.SH ENVIRONMENT
.TP
.B WALBD_CONFIG
The default of \fB\-\-config\fR.
.TP
.B SPDLOG_LEVEL
The log level: debug, info (the default), warn or error.
.SH EXIT STATUS
0 on success, 1 if the operation failed, and 2 for a usage error.
With \fB\-\-json\fR, each cause of a failure has its own status from 3 on.
.SH SEE ALSO
The manual in \fI/usr/share/doc/walbd\fR, from \fIdocs/getting\-started.md\fR on.
)");
}

}  // namespace

void AddHelpCommands(CommandLine& command_line) {
  CLI::App& root = command_line.GetRoot();

  auto shell = std::make_shared<std::string>();
  CLI::App& completion =
      *root.add_subcommand("completion", "Print a completion script for bash or zsh");
  completion.add_option("SHELL", *shell, "Name of the shell")
      ->required()
      ->check(CLI::IsMember({"bash", "zsh"}));
  command_line.SetAction(completion, [shell] {
    const std::string_view script = *shell == "bash" ? kBashScript : kZshScript;
    PrintResult({{"script", script}}, script);
    return Status();
  });

  // A command with an empty group is hidden.
  auto words = std::make_shared<std::vector<std::string>>();
  CLI::App& complete = *root.add_subcommand("complete", "List the completions of WORD")->group("");
  complete.add_option("WORD", *words, "The arguments up to the cursor, after --")->required();
  command_line.SetAction(complete,
                         [&command_line, words] { return PrintCandidates(command_line, *words); });

  command_line.SetAction(*root.add_subcommand("man-page", "Print the man page")->group(""),
                         [&root] {
                           PrintManualPage(root);
                           return Status();
                         });

  CLI::App& reference = *root.add_subcommand("reference", "Print the manual's tables")->group("");
  command_line.SetAction(reference, [&root] {
    PrintJson(BuildReference(root));
    return Status();
  });
}

}  // namespace walbd
