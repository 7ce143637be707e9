#include "base/disk_traits.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iomanip>
#include <ranges>
#include <sstream>

namespace pageferry {
namespace {

using Error::Kind::kRefused;

void disk_fields(auto& disk, auto io) {
  io(disk.bytes, disk.is_raw, disk.is_copied, disk.is_at_rest);
}

void image_fields(auto& image, auto io) {
  io(std::quoted(image.name), std::quoted(image.backing_name), image.is_writable, image.is_replaced,
     image.inode, image.file_bytes, image.modified_ns, image.digest, image.data_digest,
     image.is_being_read, image.is_shared);
}

std::string chain_of(const DiskTraits& disk) {
  return fmt::format("{}",
                     fmt::join(disk.images | std::views::transform(&ImageTraits::name), " over "));
}

bool is_on_other_storage(const ImageTraits& here, const ImageTraits& there) {
  auto kind_of = [](std::string_view storage) { return storage.substr(0, storage.find(':')); };
  return here.storage != there.storage && kind_of(here.storage) == kind_of(there.storage);
}

// Or a copy that has kept its time, as one by `cp -p` does.
bool is_same_file(const ImageTraits& here, const ImageTraits& there) {
  if (here.inode == 0) return false;
  const bool may_change =
      here.is_writable || (here.is_shared && here.file_bytes == there.file_bytes);
  if (may_change && has_same_inode(here, there)) return true;
  if (here.file_bytes != there.file_bytes || here.modified_ns != there.modified_ns) return false;
  if (here.is_writable) return !here.is_replaced;
  if (here.data_digest != 0 && there.data_digest != 0) return here.data_digest == there.data_digest;
  return has_same_inode(here, there) || (here.digest != 0 && here.digest == there.digest &&
                                         !here.is_being_read && !there.is_being_read);
}

bool may_be_copy(const ImageTraits& here, const ImageTraits& there) {
  if (here.inode == 0 || there.inode == 0) {
    return here.digest == 0 || there.digest == 0 || here.file_bytes != there.file_bytes ||
           here.digest == there.digest;
  }
  // What others write to the one file would never reach the other.
  const bool are_local = !here.storage.empty() && !there.storage.empty();
  if (here.is_shared && are_local && !has_same_inode(here, there)) return false;
  if (here.is_writable && there.modified_ns < here.modified_ns) return false;
  // A file of the destination's own that is merely newer may as well be empty.
  if (here.is_writable && here.digest == 0 && !there.storage.empty()) return false;
  if (!here.is_writable && !here.is_shared && !there.is_shared) {
    if (here.is_being_read || there.is_being_read) return false;
    if (here.data_digest != 0 && there.data_digest != 0)
      return here.data_digest == there.data_digest;
    if (!has_same_inode(here, there)) return false;  // Or else a cache may show another time.
  }
  return here.file_bytes == there.file_bytes &&
         (here.digest == there.digest || here.digest == 0 || there.digest == 0);
}

// For an image that has taken no mirror, and has no receipt of one. An old copy, or one that was
// made anew from the same template, may differ only in other sectors. So sectors count only for a
// volume, which can have neither a receipt nor the source's time. Two NBD servers may use one name.
Result<> check_in_place_of_mirror(const DiskTraits& source, const DiskTraits& destination) {
  const ImageTraits &here = source.images[0], &there = destination.images[0];
  if (there.inode != 0) {
    return fail(kRefused,
                "an image at the destination is neither the VM's file nor an exact copy: {}. Give "
                "it the source's {}{}",
                there.name, here.name, here.inode != 0 ? ", as by `cp -p`" : " itself");
  }
  const bool is_same = !source.sectors.empty()
                           ? source.sectors == destination.sectors
                           : !here.storage.empty() && here.storage == there.storage;
  if (is_same) return {};
  return fail(
      kRefused,
      "the disk was being copied, and {} at the destination is not known to hold that copy. "
      "Give it the source's {}",
      there.name, here.name);
}

// A sector that the destination could not read proves nothing.
bool lacks_a_write(const DiskTraits& source, const DiskTraits& destination) {
  return std::ranges::any_of(destination.sectors, [&](const auto& read) {
    const auto written = source.sectors.find(read.first);
    return written != source.sectors.end() && written->second != read.second;
  });
}

// A host may keep its copy of a base on a network file system, where only samples of it are read.
bool has_same_samples(const ImageTraits& here, const ImageTraits& there) {
  const bool are_hashed = here.data_digest != 0 && there.data_digest != 0;
  return !are_hashed && !here.is_being_read && !there.is_being_read &&
         here.file_bytes == there.file_bytes && here.digest != 0 && here.digest == there.digest;
}

// Nova runs mkswap or mkfs on each host for the base of a swap or an ephemeral disk, so those
// differ in their UUIDs, and it has no way to copy them along.
bool is_novas_blank_base(const ImageTraits& image) {
  const std::string_view name = std::string_view(image.name).substr(image.name.rfind('/') + 1);
  auto is_sized = [&](std::string_view kind) {
    return name.starts_with(kind) && name.find_first_of("0123456789") == kind.size();
  };
  return is_sized("swap_") || is_sized("ephemeral_");
}

bool is_copied(const DiskTraits& source, const DiskTraits& destination) {
  return source.is_copied && destination.is_copied;
}

bool has_same_chain(const DiskTraits& source, const DiskTraits& destination) {
  const bool are_as_deep = source.images.size() == destination.images.size();
  if (is_copied(source, destination)) return are_as_deep || !source.keeps_bases;
  if (!are_as_deep) return false;
  for (size_t level = 1; level < source.images.size(); ++level) {
    const ImageTraits &here = source.images[level - 1], &there = destination.images[level - 1];
    // An image has one header, so one of the two has read it before it was changed.
    if ((here.name == there.name || is_same_file(here, there)) &&
        here.backing_name != there.backing_name &&
        !is_same_file(source.images[level], destination.images[level]))
      return false;
  }
  return true;
}

}  // namespace

bool has_same_inode(const ImageTraits& here, const ImageTraits& there) {
  return here.inode == there.inode && !is_on_other_storage(here, there);
}

std::optional<DiskTraits> DiskTraits::parse(const std::string& text) {
  std::istringstream words(text);
  auto read = [&](auto&&... field) { (words >> ... >> field); };
  DiskTraits disk;
  disk_fields(disk, read);
  do {
    image_fields(disk.images.emplace_back(), read);
  } while (words.good());
  return words ? std::optional(disk) : std::nullopt;
}

std::string DiskTraits::text() const {
  std::ostringstream words;
  auto write = [&](const auto&... field) { ((words << ' ' << field), ...); };
  disk_fields(*this, write);
  for (const ImageTraits& image : images) image_fields(image, write);
  return words.str().substr(1);
}

void DiskTraits::parse_details(const std::string& text) {
  std::istringstream words(text);
  DiskTraits disk = *this;
  words >> disk.takes_another_cd;
  for (ImageTraits& image : disk.images) words >> std::quoted(image.storage);
  if (!words) return;
  words >> disk.keeps_bases;  // fa98b1fa does not say.
  words >> std::quoted(disk.format);
  for (uint64_t offset = 0, digest = 0; words >> offset >> digest;) disk.sectors[offset] = digest;
  *this = std::move(disk);
}

std::string DiskTraits::details() const {
  std::ostringstream words;
  words << takes_another_cd;
  for (const ImageTraits& image : images) words << ' ' << std::quoted(image.storage);
  words << ' ' << keeps_bases;
  if (!format.empty()) words << ' ' << std::quoted(format);
  for (const auto& [offset, digest] : sectors) words << ' ' << offset << ' ' << digest;
  return words.str();
}

bool is_mirrored(const DiskTraits& source) {
  return source.is_copied && source.images[0].is_writable;
}

bool needs_comparing(const DiskTraits& source, const DiskTraits& destination, size_t level) {
  if (!is_copied(source, destination)) return true;
  return level > 0 && source.keeps_bases &&
         !(is_novas_blank_base(source.images[level]) &&
           is_novas_blank_base(destination.images[level]));
}

// Each host's NBD server may use one name for a volume of its own.
bool needs_sectors(const DiskTraits& source, const DiskTraits& destination) {
  const ImageTraits &here = source.images[0], &there = destination.images[0];
  if (source.is_copied) return !destination.is_copied && there.inode == 0;
  if (here.inode != 0 || there.inode != 0) return !has_same_inode(here, there);
  return here.storage.empty() || here.storage != there.storage || here.storage.starts_with("nbd:");
}

Result<> check_same_disk(const DiskTraits& source, const DiskTraits& destination) {
  const bool copied = is_copied(source, destination);
  if (!has_same_chain(source, destination)) {
    return fail(kRefused,
                "a disk is {} at the source, and {} at the destination. Start the destination "
                "anew, with the VM's present images",
                chain_of(source), chain_of(destination));
  }
  bool may_be_larger = source.is_raw || copied;
  if (may_be_larger ? destination.bytes < source.bytes : destination.bytes != source.bytes) {
    return fail(kRefused,
                "the size of the disk {} is {} at the source, and {} at the destination. Start the "
                "destination anew, with the VM's present images",
                source.images[0].name, source.bytes, destination.bytes);
  }
  size_t levels = std::min(source.images.size(), destination.images.size());
  for (size_t level = copied ? 1 : 0; level < levels; ++level) {
    const ImageTraits &here = source.images[level], &there = destination.images[level];
    if (is_same_file(here, there)) continue;
    if (here.is_replaced) {
      return fail(kRefused,
                  "an image was replaced after the VM had opened it, and the destination has "
                  "another: {}. Put the old file back, or stream, copy or eject the disk",
                  here.name);
    }
    if (!needs_comparing(source, destination, level)) continue;
    if (here.inode == 0 && is_on_other_storage(here, there)) {
      return fail(kRefused,
                  "the destination has another volume than the VM: {} instead of {}. Give it the "
                  "source's {}",
                  there.storage, here.storage, here.name);
    }
    if (level == 0 && source.is_at_rest && is_mirrored(source)) {
      PF_TRY(check_in_place_of_mirror(source, destination));
      continue;
    }
    bool may_change = here.is_writable && !source.is_at_rest;
    if (may_change || may_be_copy(here, there) || (copied && has_same_samples(here, there)))
      continue;
    if (here.inode == 0) {
      return fail(kRefused,
                  "the destination has another volume than the VM: {} has other data than the "
                  "source's {}. Give it the VM's own volume",
                  there.name, here.name);
    }
    if (here.is_being_read || there.is_being_read) {
      if (!source.is_at_rest) continue;
      return fail(kRefused,
                  "QEMU is still reading {}, to compare it with the other host's. Try again soon",
                  here.is_being_read ? here.name : there.name);
    }
    return fail(kRefused,
                "an image at the destination is neither the VM's file nor an exact copy: {}. Give "
                "it the source's {}, as by `cp -p`",
                there.name, here.name);
  }
  if (source.is_copied || !lacks_a_write(source, destination)) return {};
  return fail(kRefused,
              "{} at the destination lacks the VM's last writes, so it is another disk or an older "
              "copy. Give it the source's {}, or mark the disk as shareable if others write it too",
              destination.images[0].name, source.images[0].name);
}

bool needs_change_of_cd(const DiskTraits& source, const DiskTraits& destination) {
  // One that has yet to be read may have the same data.
  auto is_known = [](const DiskTraits& disk) {
    return !disk.images[0].is_writable &&
           std::ranges::none_of(disk.images, &ImageTraits::is_being_read);
  };
  return destination.takes_another_cd && is_known(source) && is_known(destination) &&
         !check_same_disk(source, destination);
}

}  // namespace pageferry
