#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace walbd {

// Names the first argument that parsing left over, and the subcommand or option that it resembles.
std::string DescribeUnexpectedArgument(const CLI::App& root);

}  // namespace walbd
