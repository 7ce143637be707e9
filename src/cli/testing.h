#pragma once

#include <google/protobuf/message.h>

#include <random>

namespace pageferry::cli {

// Sets every text to an attack, every number to nothing, little, or as much as it can hold, and
// every enum to a value that it may not have.
inline void scribble(google::protobuf::Message& message, std::mt19937_64& dice) {
  using Field = google::protobuf::FieldDescriptor;
  const std::string attack = "'\"><script>\x1b[2J";
  const auto* fields = message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const Field* field = message.GetDescriptor()->field(i);
    uint64_t numbers[] = {0, 1, dice() >> dice() % 64, UINT64_MAX};
    uint64_t number = numbers[dice() % 4];
    if (field->is_repeated()) {
      for (uint64_t n = dice() % 4; n > 0; --n) {
        if (field->cpp_type() == Field::CPPTYPE_STRING) {
          fields->AddString(&message, field, attack);
        } else {
          scribble(*fields->AddMessage(&message, field), dice);
        }
      }
    } else if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
      scribble(*fields->MutableMessage(&message, field), dice);
    } else if (field->cpp_type() == Field::CPPTYPE_STRING) {
      fields->SetString(&message, field, attack);
    } else if (field->cpp_type() == Field::CPPTYPE_UINT64) {
      fields->SetUInt64(&message, field, number);
    } else if (field->cpp_type() == Field::CPPTYPE_INT64 && field->name().ends_with("_ns")) {
      fields->SetInt64(&message, field, static_cast<int64_t>(number));
    } else if (field->cpp_type() == Field::CPPTYPE_UINT32) {
      fields->SetUInt32(&message, field, static_cast<uint32_t>(number));
    } else if (field->cpp_type() == Field::CPPTYPE_ENUM) {
      fields->SetEnumValue(&message, field, static_cast<int>(dice() % 26) - 1);
    } else if (field->cpp_type() == Field::CPPTYPE_DOUBLE) {
      fields->SetDouble(&message, field, static_cast<double>(number) / 2e9);
    }
  }
}

}  // namespace pageferry::cli
