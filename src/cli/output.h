#pragma once

// The result of a command, as text or as JSON. CommandLine adds --json to every command. With it,
// only the functions of this file reach the process's original stdout, and whatever else is printed
// to stdout goes to stderr. A command that succeeds without a result prints an empty object.

#include <cstdio>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace walbd {

using Json = nlohmann::ordered_json;

// Whether the command line has --json.
bool IsJsonOutput();

// Prints `json` with --json, and `text` otherwise.
void PrintResult(const Json& json, std::string_view text);
void PrintJson(const Json& json);
// For a result that is written in parts. It is stdout without --json.
std::FILE* GetResultStream();

// Returns one line unless `indent` is given.
std::string FormatJson(const Json& json, int indent = -1);

// For CommandLine, in this order. The last two enclose the command's action.
void SelectJsonOutput();
Status BeginOutput();
// Flushes the output. Returns `status`, or the failure to write the result of a successful command.
Status FinishOutput(Status status);

}  // namespace walbd
