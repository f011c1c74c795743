#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "cli/cluster_client.h"
#include "cli/volume/difference_format.h"
#include "cli/volume/image_file.h"
#include "controller/snapshot_admin.h"

namespace walbd {

// A difference file that is open for reading.
class DifferenceFile final : public ImageSource {
 public:
  // Waits for its header.
  static Result<std::unique_ptr<DifferenceFile>> Open(const std::string& path);

  const DifferenceHeader& GetHeader() const { return header_; }
  Result<std::vector<BlockRun>> ReadRuns() { return reader_.ReadRuns(); }

  // A file without a base is an image. These two exclude ReadRuns.
  uint64_t GetSize() const override { return header_.snapshot.size_bytes; }
  Result<ImageExtent> ReadNext() override;

 private:
  DifferenceFile(std::string path, FileDescriptor descriptor);

  FileDescriptor descriptor_;
  DifferenceReader reader_;
  DifferenceHeader header_;
  std::deque<BlockRun> unread_runs_;
};

// Writes the blocks of `file`, which has a base, and creates its snapshot. Returns the bytes of
// data. It fails with kConflict, and writes nothing, unless the volume has the content of that
// base.
//
// While it writes, the layout has a Rollback to the base. That keeps clients out, and makes a
// controller undo the writes if the process dies. The layout that confirms the new snapshot makes
// it the rollback's target, so the volume ends with the content of one of the two.
Result<uint64_t> ApplyDifference(ClusterClient& client, const std::string& volume_name,
                                 DifferenceFile& file);

// Returns the specification of a copy of `snapshot`.
SnapshotSpec MakeImportedSnapshotSpec(const std::string& volume_name,
                                      const PortableSnapshot& snapshot);

}  // namespace walbd
