#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace pageferry {

inline constexpr uint64_t kSectorBytes = 512;

// The digests of some sectors of a disk, by their offsets in bytes.
using SectorDigests = std::map<uint64_t, uint64_t>;

// One image that a VMM has open. It has no device number, since each host gives a network file
// system its own. See journal/decisions/comparing-disks.md.
struct ImageTraits {
  std::string name;
  std::string backing_name;  // As its header had it when the VMM read that.
  bool is_writable = false;
  bool is_shared = false;    // Its device lets others write it, so it may change at any time.
  bool is_replaced = false;  // Its name has come to stand for another file.
  // These are 0 unless it is a regular file. But a device that has been sampled in the pause has a
  // digest, and the length over which the samples are spread.
  uint64_t inode = 0;
  uint64_t file_bytes = 0;
  int64_t modified_ns = 0;
  uint64_t digest = 0;         // Of samples of its bytes. It is also 0 if they have not been read.
  uint64_t data_digest = 0;    // The same of all that a guest reads from a read-only one.
  bool is_being_read = false;  // For `data_digest`.
  // "KIND:VALUE" of its volume, or of its local file system. It is empty if that is unknown.
  std::string storage;

  bool operator==(const ImageTraits&) const = default;
};

// What is behind one of a guest's disks.
struct DiskTraits {
  static std::optional<DiskTraits> parse(const std::string& text);
  std::string text() const;
  // `takes_another_cd`, each `storage`, `keeps_bases`, `format` and `sectors`. Releases parse no
  // further field in text(), so these have a line of their own. Details that do not fit the images
  // are passed over.
  void parse_details(const std::string& text);
  std::string details() const;

  uint64_t bytes = 0;
  bool is_raw = false;              // Or LUKS. It is as large as its storage happens to be.
  bool is_copied = false;           // From this source, or to this destination, with the move.
  bool keeps_bases = false;         // That copy may be of the top image alone.
  bool is_at_rest = false;          // The VMM has written all that it will.
  bool takes_another_cd = false;    // The VMM would tell the guest that its CD has been changed.
  std::vector<ImageTraits> images;  // The top one first. There is at least that.
  // A source at rest tells of some sectors that it has seen written, and a destination of those of
  // them that it has read. They are sectors of the guest's disk if that is copied, and otherwise of
  // the storage below the top image, which has that format.
  std::string format;
  SectorDigests sectors;

  bool operator==(const DiskTraits&) const = default;
};

// The same number on two hosts' own file systems does not count.
bool has_same_inode(const ImageTraits& here, const ImageTraits& there);

// Whether the source's top image is one that the guest writes and a mirror copies.
bool is_mirrored(const DiskTraits& source);

// Whether the destination's image at that level has to hold the source's data by itself, since no
// mirror between these two brings it.
bool needs_comparing(const DiskTraits& source, const DiskTraits& destination, size_t level);

// Whether only the source's `sectors` can show that the destination has the same top image.
bool needs_sectors(const DiskTraits& source, const DiskTraits& destination);

// Fails if the guest would read other data at the destination, as far as these tell.
Result<> check_same_disk(const DiskTraits& source, const DiskTraits& destination);

// Whether the guest would read other data, and the destination can tell it so.
bool needs_change_of_cd(const DiskTraits& source, const DiskTraits& destination);

}  // namespace pageferry
