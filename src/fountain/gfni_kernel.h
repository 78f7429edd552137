#pragma once

#include "fountain/field.h"

// multiply_matrix() for x86-64 processors with AVX-512 and GFNI. It is several times as fast as ISA-L there, which
// pays for the decoder's other work; see journal/fountain-code.md.
namespace ridgeline::fountain {

// Whether multiply_matrix_with_gfni() supports this processor and this vector size.
bool is_gfni_kernel_usable(std::size_t vector_size);

void multiply_matrix_with_gfni(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size);

}  // namespace ridgeline::fountain
