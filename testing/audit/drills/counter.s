# A guest of one boot sector. At each tick of the timer it adds one to a count in its disk's second
# sector. Each line on its serial port is a letter and the count, in eight hexadecimal digits:
#   B  It has booted, and found this count on its disk.
#   W  The disk has taken this count.
#   E  The disk has failed, or has another count than the guest's memory.
    .code16
    .intel_syntax noprefix
    .set LOADED_AT, 0x7c00
    .set BUFFER, 0x8000
    .set SERIAL_PORT, 0x3f8
    .set READ_ONE, 0x0201
    .set WRITE_ONE, 0x0301

    xor ax, ax
    mov ds, ax
    mov es, ax
    mov ss, ax
    mov sp, LOADED_AT
    mov ax, READ_ONE
    call transfer
    mov edi, [BUFFER]
    mov al, 'B'
    call say
tick:
    mov ax, READ_ONE
    call transfer
    cmp edi, [BUFFER]
    jne fail
    inc edi
    mov [BUFFER], edi
    mov ax, WRITE_ONE
    call transfer
    mov al, 'W'
    call say
    sti
    hlt
    jmp tick

fail:
    mov al, 'E'
    call say
1:  hlt
    jmp 1b

# Reads or writes the first disk's second sector, as ax says.
transfer:
    mov bx, BUFFER
    mov cx, 2
    mov dx, 0x80
    int 0x13
    jc fail
    ret

# Prints the letter in al, and the count in edi.
say:
    mov dx, SERIAL_PORT
    out dx, al
    mov cx, 8
1:  rol edi, 4
    mov ax, di
    and al, 15
    add al, '0'
    cmp al, '9'
    jbe 2f
    add al, 'a' - '0' - 10
2:  out dx, al
    loop 1b
    mov al, 10
    out dx, al
    ret

    .org 510
    .word 0xaa55
