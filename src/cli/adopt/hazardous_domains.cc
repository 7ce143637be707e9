#include "cli/adopt/hazardous_domains.h"

#include <pugixml.hpp>

#include "cli/adopt/steps.h"
#include "daemon/printable.h"

namespace pageferry::cli {
namespace {

bool is_safe(std::string_view bus, std::string_view model) {
  if (bus == "scsi") return model.starts_with("virtio") || model == "lsisas1068";
  return model.contains("xhci") || model.contains("ehci");
}

}  // namespace

Result<std::string> hazardous_controller_in(std::string_view xml) {
  pugi::xml_document document;
  if (const pugi::xml_parse_result parsed = document.load_buffer(xml.data(), xml.size()); !parsed)
    return fail("it is not XML: {}", parsed.description());
  const pugi::xml_node devices = document.select_node("//domain/devices").node();
  for (const pugi::xml_node controller : devices.children("controller")) {
    const std::string bus = controller.attribute("type").value();
    // The companions of a USB 2 controller get no disk.
    if ((bus != "scsi" && bus != "usb") || !controller.child("master").empty()) continue;
    std::string model =
        controller.attribute("model").as_string(bus == "scsi" ? "lsilogic" : "piix3-uhci");
    if (is_safe(bus, model)) continue;
    if (model == "vmpvscsi") return model;
    for (const pugi::xml_node disk : devices.children("disk")) {
      const pugi::xml_attribute place =
          disk.child("address").attribute(bus == "scsi" ? "controller" : "bus");
      if (disk.child("target").attribute("bus").value() == bus &&
          place.as_uint() == controller.attribute("index").as_uint())
        return model;
    }
  }
  return "";
}

Result<std::map<std::string, std::string>> find_hazardous_domains(
    const std::vector<std::filesystem::path>& folders) {
  std::map<std::string, std::string> found;
  for (const std::filesystem::path& folder : folders) {
    for (const std::filesystem::path& file : files_in(folder, ".xml")) {
      // A pipe would keep this waiting.
      if (std::error_code gone; !std::filesystem::is_regular_file(file, gone)) continue;
      const std::string xml = PF_TRY(read_text(file));
      // libvirt passes over a file that it cannot parse, too.
      const std::string model = hazardous_controller_in(xml).value_or("");
      if (!model.empty()) found[printable(file.stem())] = printable(model);
    }
  }
  return found;
}

}  // namespace pageferry::cli
