#pragma once

#include <cstdint>
#include <optional>
#include <string>

// A writer that keeps no mark still leaves the image's time of modification. These compare that
// with the time of a pause, both by the storage's clock.
namespace pageferry::fence {

// In tenths of a second. Only so many bits fit into a mark, so it repeats after 310 days.
enum class ImageTime : uint32_t {};
inline constexpr int kImageTimeBits = 28;

// When the file or its mark last changed. Nothing if that cannot be read.
std::optional<ImageTime> time_of_last_change(const std::string& path);

// Whether it is known to have been written over a second later than that. Shared storage may date
// a write a little after it has confirmed it.
bool was_written_after(const std::string& path, ImageTime time);

// Makes it look written now, which needs no room on the storage.
void touch(const std::string& path);

}  // namespace pageferry::fence
