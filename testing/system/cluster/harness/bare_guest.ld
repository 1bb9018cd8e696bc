OUTPUT_FORMAT(binary)
SECTIONS { . = 0x100000; .text : { *(.header) *(.text*) *(.rodata*) } /DISCARD/ : { *(*) } }
